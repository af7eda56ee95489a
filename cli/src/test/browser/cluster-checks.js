// The tasks of the Sites, Windows and Savings pages. The responses of the small test cluster are enlarged to 640 sites
// and a window of 2,000 queries.
const assert = require("node:assert/strict");
const { clickButton, getFigure, modifyResponses, openPage } = require("./pages.js");

const SITE_COUNT = 640;
const QUERY_COUNT = 2000;

function createArray(length, createItem) {
  return Array.from({ length }, (_, index) => createItem(index));
}

async function checkRealSites(page) {
  await openPage(page, "Sites");
  assert.equal(await getFigure(page, "Connected sites"), "3 of 3");
  assert.match(
    await page.locator("tbody tr").nth(1).innerText(),
    /^1\s.*connected\s+Absent tables: shipments\s+hub-1.*Mbit\/s.*\d kB/s,
  );
  assert.equal(await page.getByLabel("Coordinators").innerText(), "coordinator-1: leader");
}

async function checkManySitesUpdateUnderASelection(page) {
  let outage = {};
  await modifyResponses(page, "**/v1/status", (status) => {
    status.sites = createArray(SITE_COUNT, (siteId) => ({ ...status.sites[1], site_id: siteId }));
    Object.assign(status.sites[617], outage);
  });
  await page.getByText("640 of 640").waitFor();
  const cell = page.locator("tbody tr").nth(5).locator("td").nth(1);
  await cell.selectText();
  outage = { connected: false, hubs: [], unavailable_since_ms: Date.UTC(2026, 0, 2, 3, 4, 5) };
  await page.getByText("639 of 640").waitFor();
  assert.match(await page.locator("tbody tr").first().innerText(), /^617.*disconnected\s+since 2026-01-02 03:04:05/s);
  assert.equal(await cell.evaluate((element) => String(element.ownerDocument.getSelection())), "default");
}

async function checkPausedCoordinator(page) {
  await page.route("**/v1/status", () => {});
  assert.match(
    await page.getByRole("alert").innerText(),
    /^This page is not updating. This coordinator does not answer/,
  );
  await page.locator(".outdated table").first().waitFor();
}

async function checkSavings(page) {
  await openPage(page, "Savings");
  assert.match(await getFigure(page, "Without sharing (estimate)"), /^[1-9].* k?B$/);
  assert.equal(await getFigure(page, "Saved (estimate)"), "nothing yet");
  assert.equal(await page.locator(".chart polyline").count(), 3);
}

/** Makes query i read its own fragment of transfer i % 40, and merge on one of 8 hubs. */
function enlargePlan(plan) {
  const createSlice = (index) => ({
    index,
    definition: `count(*) FROM t${index}`,
    sites: "1..640",
    dates: "all",
    hubs: ["hub-1"],
  });
  plan.transfers = createArray(40, (index) => ({
    ...createSlice(index),
    query_ids: createArray(index === 7 ? 300 : 50, String),
    estimated_bytes: 0,
    actual_bytes: index,
  }));
  plan.fragments = createArray(QUERY_COUNT, (index) => ({ ...createSlice(index), transfer_index: index % 40 }));
  plan.reused_query_ids = [];
  plan.queries = createArray(QUERY_COUNT, (index) => ({
    query_ids: [String(index)],
    fragment_indexes: [index],
    merge_hub: `hub-${index % 8}`,
    estimated_unshared_bytes: 1,
  }));
}

async function checkLargeWindow(page) {
  await modifyResponses(page, "**/v1/windows/*", enlargePlan);
  await modifyResponses(page, "**/v1/history?*", (history) => {
    const createEntry = (index) => ({ query_id: String(index), user: `user${index}`, sql: `SELECT ${index}` });
    history.records = createArray(QUERY_COUNT, (index) => ({ ...createEntry(index), bytes: index === 1717 ? 9e6 : 1 }));
  });
  await openPage(page, "Windows");
  await page.locator("tbody a").first().waitFor();
  await modifyResponses(page, "**/v1/windows", (windows) => (windows.at(-1).query_count = QUERY_COUNT));
  await page.locator("tr", { hasText: "2,000" }).getByRole("link").click();
  await page.locator(".plan").waitFor();
  const getTitles = (column) => page.locator(".nodes").nth(column).locator("b").allInnerTexts();
  const transfers = await getTitles(0);
  assert.equal(transfers.length, 10);
  assert.equal(transfers[0], "Transfer 39 · 39 B · 50 queries");
  assert.equal(transfers[9], "The other 31 transfers · 465 B · 1,550 queries");
  assert.deepEqual(await getTitles(2), Array(8).fill("250 distinct queries"));

  const getFirstRow = (label) => page.getByLabel(label).locator("tbody tr").first().innerText();
  assert.match(await getFirstRow("Queries"), /^1717\s+user1717\s+SELECT 1717.*9 MB/s);
  await page.getByLabel("Queries").getByLabel("Filter").fill("user1999");
  assert.match(await getFirstRow("Queries"), /^1999/);
  await clickButton(page, "Transfers");
  await clickButton(page.getByLabel("Transfers"), "Queries");
  assert.match(await getFirstRow("Transfers"), /^7\s.*\s300\s/s);

  await page.locator(".nodes button").first().click();
  assert.deepEqual(await getTitles(0), [transfers[0]]);
  assert.equal((await getTitles(1)).at(-1), "The other 41 fragments");
  await clickButton(page, "Whole window");
  assert.deepEqual(await getTitles(0), transfers);
}

module.exports = [
  checkRealSites,
  checkManySitesUpdateUnderASelection,
  checkPausedCoordinator,
  checkSavings,
  checkLargeWindow,
];
