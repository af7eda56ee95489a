// Drives the console in Chromium. The environment gives CARPOOL_URL, OPERATOR_TOKEN, ANALYST_TOKEN, CHROMIUM (the
// browser's path) and SERVER_KEY_SHA256, the only TLS key that the browser accepts. With SCREENSHOT_DIRECTORY, it saves
// a picture after each check.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");
const clusterChecks = require("./cluster-checks.js");
const costChecks = require("./cost-checks.js");
const queryChecks = require("./query-checks.js");
const { getFigure, openPage, runQuery, signIn } = require("./pages.js");
const { SECOND_HOST, signOutChecks } = require("./sign-out-checks.js");

async function checkSignIn(page) {
  const response = await page.goto(process.env.CARPOOL_URL);
  assert.equal((await response.securityDetails()).protocol, "TLS 1.3");
  assert.match(response.headers()["content-security-policy"], /default-src 'none'/);
  await signIn(page, "invalid €");
  assert.equal(await page.getByRole("alert").innerText(), "This token is not valid.\nDetails");
  await page.getByLabel("User name").fill("carpool");
  await signIn(page, process.env.OPERATOR_TOKEN);
  await page.getByText(/^This user name or password is not valid/).waitFor();
  await page.getByLabel("User name").fill("");
  await signIn(page, process.env.OPERATOR_TOKEN);
}

async function checkAnalystGetsOnlyWhatItMayOpen(page) {
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, process.env.ANALYST_TOKEN);
  await runQuery(page, "SELECT DISTINCT site_id FROM stock");
  assert.deepEqual(await page.locator("td").allInnerTexts(), ["2"]);
  await page.locator("aside summary").first().waitFor();
  assert.deepEqual(await page.locator("aside summary").allInnerTexts(), [
    "shelves\nview of carpool",
    "stock\nsite table",
  ]);
  for (const name of ["Query", "Windows", "History"]) {
    await openPage(page, name);
    await page.locator("tbody tr").first().waitFor();
    assert.equal(await page.locator("main a:not([href^='#waits/']), a[href='#audit']:visible").count(), 0);
  }
  assert.equal(await page.locator("tbody tr").count(), 1);
  await openPage(page, "Sites");
  assert.equal(await getFigure(page, "Connected sites"), "2 of 2");
  assert.deepEqual(await page.getByLabel("Sites").locator("td:first-child").allInnerTexts(), ["0", "2"]);
}

function launchBrowser(hasBackForwardCache) {
  return chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: [
      "--disable-quic",
      `--ignore-certificate-errors-spki-list=${process.env.SERVER_KEY_SHA256}`,
      `--host-resolver-rules=MAP ${SECOND_HOST} ${new URL(process.env.CARPOOL_URL).hostname}`,
    ],
    ignoreDefaultArgs: hasBackForwardCache ? ["--disable-back-forward-cache"] : [],
  });
}

async function openTab(browser) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, timezoneId: "UTC" });
  page.setDefaultTimeout(120_000);
  return page;
}

async function runSignOutChecks(hasBackForwardCache) {
  const browser = await launchBrowser(hasBackForwardCache);
  try {
    for (const check of signOutChecks) {
      await check(await openTab(browser));
    }
  } finally {
    await browser.close();
  }
}

async function runPageChecks() {
  const browser = await launchBrowser(false);
  try {
    const page = await openTab(browser);
    const pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on("console", (message) => {
      // The invalid token, the invalid SQL and the download that a check refuses are the only requests that may fail.
      if (message.type() === "error" && !/status of 40[01]/.test(message.text())) {
        pageErrors.push(message.text());
      }
    });
    for (const check of [
      checkSignIn,
      ...queryChecks,
      ...costChecks,
      ...clusterChecks,
      checkAnalystGetsOnlyWhatItMayOpen,
    ]) {
      await check(page);
      if (process.env.SCREENSHOT_DIRECTORY) {
        await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${check.name}.png`, caret: "initial" });
      }
      await page.unrouteAll({ behavior: "ignoreErrors" });
      assert.deepEqual(pageErrors, []);
    }
  } finally {
    await browser.close();
  }
}

async function main() {
  await runPageChecks();
  await runSignOutChecks(true);
  await runSignOutChecks(false);
}

main();
