// The tasks of the Costs page and of a query's waits. They read the history that the earlier checks have left.
const assert = require("node:assert/strict");
const { clickButton, getFigure, modifyResponses, openPage, runQuery } = require("./pages.js");

async function checkCosts(page) {
  await runQuery(page, "/* dashboard:42 */ SELECT 1");
  await openPage(page, "Costs");
  assert.match(await page.locator("tbody tr").first().innerText(), /^carpool\s+[\d.]+ m?s\s+[1-9][\d.]* k?B\s/);
  await page.getByLabel("Group by").selectOption("Recurring query");
  await page.locator("tbody tr:first-child", { hasText: "generate_series(?) a, generate_series(?) b" }).waitFor();
  await page.getByLabel("Group by").selectOption("Comment");
  await page.getByText("dashboard:42").waitFor();
  await page.getByLabel("Until").fill("2020-01-01T00:00");
  await page.getByText("No query finished").waitFor();
}

async function checkBackKeepsTheSearch(page) {
  await openPage(page, "History");
  await page.getByLabel("User").fill("nobody");
  await clickButton(page, "Search");
  await page.getByText("Nothing found among").waitFor();
  await page.getByLabel("User").fill("carpool");
  await clickButton(page, "Search");
  await page.getByLabel("Filter").fill("no such text");
  await page.getByText(/^The filter matches none of these [1-9]/).waitFor();
  await page.getByLabel("Filter").fill("cancelled");
  await clickButton(page, "Wait");
  await page.locator("tbody a[href^='#waits/']").first().click();
  assert.match(
    await page.getByRole("status").innerText(),
    /^It spent [\d.]+ s of [\d.]+ s running, with [\d.]+ m?s of CPU/,
  );
  await page.goBack();
  assert.equal(await page.getByLabel("User").inputValue(), "carpool");
  assert.equal(await page.getByLabel("Filter").inputValue(), "cancelled");
  assert.equal(await page.locator("th[aria-sort]").innerText(), "Wait");
}

async function checkWaitForASiteUnderAnEarlierLeader(page) {
  await modifyResponses(page, "**/v1/history?*", ({ records }) =>
    Object.assign(records[0], {
      time_ms: 1e12,
      wait_ms: 62_300,
      waits: { planning_ms: 5, site_wait_ms: 62_000, awaited_sites: [3] },
    }),
  );
  await page.locator("tbody a[href^='#waits/']").last().click();
  assert.equal(
    await page.getByRole("status").innerText(),
    "It spent 62.0 s of 62.3 s waiting for the unavailable site #3.",
  );
  assert.equal(await getFigure(page, "Other"), "295 ms");
  await modifyResponses(page, "**/v1/windows?*", (windows) => windows.splice(0));
  await page.locator("dd a").click();
  await page.getByText("Only the leader holds plans, and coordinator-1 has led since").waitFor();
}

module.exports = [checkCosts, checkBackKeepsTheSearch, checkWaitForASiteUnderAnEarlierLeader];
