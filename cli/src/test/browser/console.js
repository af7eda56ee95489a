// Drives the console in Chromium. The environment gives CARPOOL_URL, CARPOOL_TOKEN and CHROMIUM, the browser's path.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const MARKUP = "<img src=x><b>bold</b>";
const LARGE_QUERY_COUNT = 2000;

async function getFigure(page, label) {
  return page.locator(`dt:text-is("${label}") + dd`).innerText();
}

async function runQuery(page, sql) {
  await page.getByRole("link", { name: "Query", exact: true }).click();
  await page.getByLabel("SQL").fill(sql);
  await page.getByRole("button", { name: "Run" }).click();
  await page.locator("section table, section [role=alert]").waitFor();
}

async function checkSignIn(page) {
  const response = await page.goto(process.env.CARPOOL_URL);
  assert.match(response.headers()["content-security-policy"], /default-src 'none'/);
  await page.getByLabel("Token").fill("invalid");
  await page.getByRole("button", { name: "Sign in" }).click();
  assert.match(await page.getByRole("alert").innerText(), /^28/);
  await page.getByLabel("Token").fill(process.env.CARPOOL_TOKEN);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function checkAnswerAndPlan(page) {
  await runQuery(
    page,
    `SELECT '${MARKUP}' AS "${MARKUP}", NULL::text AS missing, count(*) > 0 AS has_rows
     FROM sales WHERE receipt_id::text <> '${MARKUP}'`,
  );
  assert.deepEqual(await page.locator("td").allInnerTexts(), [MARKUP, "NULL", "t"]);
  assert.equal(await page.locator("th").first().innerText(), `${MARKUP}\ntext`);
  assert.match(await getFigure(page, "Snapshot version"), /^\d{16}$/);
  assert.match(await getFigure(page, "Staleness"), /^[\d.]+ (ms|s|min), (fresh|stale)$/);

  await page.locator("dd a").click();
  await page.locator(".plan").waitFor();
  const [transfer, fragment, query] = await page.locator(".nodes").allInnerTexts();
  assert.match(transfer, /Transfer 0 .*sales.*→ hub-1/s);
  assert.match(fragment, /Fragment 0.*on hub-1/s);
  assert.match(query, /Query \d+.*on hub-1/s);
  assert.ok(fragment.includes(MARKUP), fragment);
  assert.equal(await page.locator(".edges path").count(), 2);
  assert.equal(await page.locator("main img").count(), 0);
}

async function checkErrorAndPaging(page) {
  await runQuery(page, `SELECT * FROM "${MARKUP}"`);
  const message = await page.getByRole("alert").innerText();
  assert.ok(message.startsWith("42P01") && message.includes(MARKUP), message);

  await runQuery(page, "SELECT * FROM generate_series(1, 1500) AS series(number) ORDER BY 1");
  assert.equal(await page.locator("tbody tr").count(), 1000);
  await page.getByRole("button", { name: "Show more" }).click();
  assert.equal(await page.locator("tbody tr").nth(1499).innerText(), "1500");
}

async function checkSitesAndSavings(page) {
  await page.getByRole("link", { name: "Sites" }).click();
  assert.equal(await getFigure(page, "Connected sites"), "3 of 3");
  assert.match(await page.locator("tbody tr").nth(1).innerText(), /^1\s.*connected\s+hub-1.*Mbit\/s.*\d kB/s);

  await page.getByRole("link", { name: "Savings" }).click();
  assert.match(await getFigure(page, "Without sharing (estimate)"), /^[1-9].* k?B$/);
  assert.equal(await page.locator(".chart polyline").count(), 2);
}

/** Returns a plan in which query i reads its own fragment of transfer i % 40, and merges on one of 8 hubs. */
function createLargePlan(summary) {
  const createArray = (length, createItem) => Array.from({ length }, (_, index) => createItem(index));
  const slice = (index) => ({
    index,
    definition: `count(*) FROM t${index}`,
    sites: "1",
    dates: "all",
    hubs: ["hub-1"],
  });
  return {
    window: summary,
    transfers: createArray(40, (index) => ({
      ...slice(index),
      query_ids: [],
      estimated_bytes: 0,
      actual_bytes: index,
    })),
    fragments: createArray(LARGE_QUERY_COUNT, (index) => ({ ...slice(index), transfer_index: index % 40 })),
    queries: createArray(LARGE_QUERY_COUNT, (index) => ({
      query_ids: [String(index)],
      fragment_indexes: [index],
      merge_hub: `hub-${index % 8}`,
      estimated_unshared_bytes: 1,
    })),
  };
}

async function checkLargePlan(page) {
  await page.route("**/v1/windows/*", async (route) => {
    const realPlan = await (await route.fetch()).json();
    await route.fulfill({ json: createLargePlan(realPlan.window) });
  });
  await page.getByRole("link", { name: "Windows" }).click();
  await page.locator("tbody a").first().click();
  await page.locator(".plan").waitFor();
  const getTitles = (column) => page.locator(".nodes").nth(column).locator("b").allInnerTexts();
  const transfers = await getTitles(0);
  assert.equal(transfers.length, 10);
  assert.equal(transfers[0], "Transfer 39 · 39 B · 50 queries");
  assert.equal(transfers[9], "The other 31 transfers · 465 B · 1,550 queries");
  assert.deepEqual(await getTitles(2), Array(8).fill("250 distinct queries"));

  await page.locator(".nodes button").first().click();
  assert.deepEqual(await getTitles(0), [transfers[0]]);
  assert.equal((await getTitles(1)).at(-1), "The other 41 fragments");
  await page.getByRole("button", { name: "Whole window" }).click();
  assert.deepEqual(await getTitles(0), transfers);
}

async function main() {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-quic"] });
  try {
    const page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    const pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on("console", (message) => {
      // The invalid token and the invalid SQL are the only requests that may fail.
      if (message.type() === "error" && !/status of 40[01]/.test(message.text())) {
        pageErrors.push(message.text());
      }
    });
    for (const check of [checkSignIn, checkAnswerAndPlan, checkErrorAndPaging, checkSitesAndSavings, checkLargePlan]) {
      await check(page);
    }
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Token").waitFor();
    assert.deepEqual(pageErrors, []);
  } finally {
    await browser.close();
  }
}

main();
