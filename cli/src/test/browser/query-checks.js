// The tasks of the Query, History and Audit pages.
const assert = require("node:assert/strict");
const { readFile } = require("node:fs/promises");
const { clickButton, getFigure, modifyResponses, openPage, runQuery, submitStatement } = require("./pages.js");

const ENDLESS_SQL = "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a + b = 0";
const MARKUP = "<img src=x><b>bold</b>";

async function checkAnswerAndPlan(page) {
  await runQuery(
    page,
    `SELECT '${MARKUP}' AS "${MARKUP}", NULL::text AS missing, count(*) > 0 AS has_rows
     FROM sales WHERE receipt_id::text <> '${MARKUP}'`,
  );
  assert.deepEqual(await page.locator("td").allInnerTexts(), [MARKUP, "NULL", "t"]);
  assert.equal(await page.locator("th").first().innerText(), `${MARKUP}\ntext`);
  assert.match(await getFigure(page, "Snapshot version"), /^\d{16}$/);

  await page.locator("dd a").click();
  await page.locator(".plan").waitFor();
  const [transfer, fragment, query] = await page.locator(".nodes").allInnerTexts();
  assert.match(transfer, /Transfer 0 .*sales.*→ hub-1/s);
  assert.match(fragment, /Fragment 0.*on hub-1/s);
  assert.match(query, /Query \d+.*on hub-1/s);
  assert.ok(fragment.includes(MARKUP), fragment);
  assert.match(
    await page.getByLabel("Queries").locator("tbody").innerText(),
    /carpool\s+SELECT '<img.*\s[1-9][\d.]* k?B\s.*B\s/s,
  );
  assert.equal(await page.locator(".edges path").count(), 2);
  assert.equal(await page.locator("main img").count(), 0);
}

async function checkErrors(page) {
  await runQuery(page, `SELECT * FROM "${MARKUP}"`);
  assert.equal(await page.getByRole("alert").innerText(), `relation "${MARKUP}" does not exist\nDetails`);

  await runQuery(page, "SELECT '😀',\n  FROM sales");
  assert.match(await page.getByRole("alert").innerText(), /^Line 2, column 3: syntax error/);
  const getSelection = (editor) => editor.value.slice(editor.selectionStart, editor.selectionEnd);
  assert.equal(await page.getByLabel("SQL").evaluate(getSelection), "FROM");
}

async function checkTablesAndViews(page) {
  await submitStatement(page, "CREATE VIEW shelves AS SELECT sum(on_hand) AS total_on_hand FROM stock");
  await page.getByText("CREATE VIEW succeeded").waitFor();
  await runQuery(page, "SELECT table_name FROM information_schema.columns WHERE column_name = 'total_on_hand'");
  assert.deepEqual(await page.locator("td").allInnerTexts(), ["shelves"]);

  await page.getByLabel("SQL").fill("SELECT ");
  await page.getByLabel("Find a table or column").fill("on_hand");
  assert.match(await page.getByLabel("Tables").innerText(), /shelves.*total_on_hand\s+numeric.*stock/s);
  await clickButton(page, "total_on_hand");
  assert.equal(await page.getByLabel("SQL").inputValue(), "SELECT total_on_hand");
}

async function checkPagingAndExport(page) {
  await runQuery(
    page,
    `SELECT -n AS n, '=1,"ü' AS text, NULL AS missing FROM generate_series(1, 49000) s(n) ORDER BY 1`,
  );
  await page.getByText("Rows 1–200 of 49,000").waitFor();
  await clickButton(page, "Next");
  await page.getByText("Rows 201–400 of 49,000").waitFor();
  assert.equal(await page.locator("td").first().innerText(), "-48800");

  const expectedLines = Array.from({ length: 49_000 }, (_, index) => `${index - 49_000},"'=1,""ü",\r\n`);
  assert.equal(await downloadCsv(page), `\uFEFF"n","text","missing"\r\n${expectedLines.join("")}`);
}

async function downloadCsv(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Download all rows as CSV")]);
  return readFile(await download.path(), "utf8");
}

async function checkExportOfNegativeValues(page) {
  await runQuery(page, "SELECT interval '-3 days' AS a, '-5'::jsonb AS b, '-5' AS c, '-5+A1' AS d");
  assert.equal(await downloadCsv(page), `\uFEFF"a","b","c","d"\r\n"-3 days","-5","-5","'-5+A1"\r\n`);
}

async function checkFailedDownloadIsReported(page) {
  const startRefusedDownload = async () => {
    await runQuery(page, "SELECT n FROM generate_series(1, 49000) s(n)");
    const route = new Promise((resolve) => page.route(/[?]page=/, (next) => resolve(next), { times: 1 }));
    await clickButton(page, "Download all rows as CSV");
    return route;
  };
  const refusal = { status: 400, json: { error: { code: "22023", message: "Refused" } } };
  const route = await startRefusedDownload();
  await runQuery(page, "SELECT 'next'");
  await route.fulfill(refusal);
  await page.getByText(/^The download of query \d+ failed. Refused/).waitFor();
  await downloadCsv(page);
  assert.equal(await page.getByRole("alert").count(), 0);
}

async function checkViewStatementsAndKeywords(page) {
  const pendingRoute = new Promise((resolve) =>
    page.route("**/v1/statements", (route) => resolve(route), { times: 1 }),
  );
  await submitStatement(page, `/* a /* nested */ comment */ CREATE/**/VIEW days AS SELECT 1 AS "current_date"`);
  const route = await pendingRoute;
  assert.ok(await page.getByRole("button", { name: "Run" }).isDisabled());
  await route.continue();
  await page.getByText("CREATE VIEW succeeded").waitFor();

  await page.getByLabel("SQL").fill("");
  await page.getByLabel("Find a table or column").fill("current_date");
  await clickButton(page, "current_date");
  assert.equal(await page.getByLabel("SQL").inputValue(), '"current_date"');
  await submitStatement(page, "-- a comment\nDROP VIEW days");
  await page.getByText("DROP VIEW succeeded").waitFor();
}

async function checkStatementOutlastsTheRequestTimeout(page) {
  const pendingRoute = new Promise((resolve) =>
    page.route("**/v1/statements", (route) => resolve(route), { times: 1 }),
  );
  await page.clock.install();
  await submitStatement(page, "CREATE TEMP TABLE scratch (id integer)");
  const route = await pendingRoute;
  await page.clock.fastForward(60_000);
  await route.continue();
  await page.getByText("CREATE TABLE succeeded").waitFor();
  assert.match(await page.getByRole("alert").innerText(), /^Warning: the temporary tables and views were dropped/);
  await page.clock.setSystemTime(Date.now());
}

async function checkPasswordIsNotKept(page) {
  await submitStatement(page, "CREATE ROLE clerk LOGIN PASSWORD 'a long secret'");
  await page.getByText("CREATE ROLE succeeded").waitFor();
  assert.equal(await page.getByLabel("SQL").inputValue(), "");
  assert.doesNotMatch(await page.evaluate("JSON.stringify(sessionStorage)"), /a long secret/);
}

async function checkReassignOwnedRunsAsAStatement(page) {
  await runQuery(page, "REASSIGN OWNED BY retired TO carpool");
  assert.match(await page.getByRole("alert").innerText(), /role "retired" does not exist/);
}

async function checkAnswerAgeAfterClockIsSetBack(page) {
  await page.clock.setSystemTime(Date.now() - 60 * 60_000);
  await modifyResponses(page, "**/v1/queries/*", (answer) => (answer.completed_at_ms -= 16 * 60_000));
  await runQuery(page, "SELECT 1");
  assert.match(await getFigure(page, "Age of the data"), /^1[6-9] min, stale$/);
  await page.clock.setSystemTime(Date.now());
}

async function checkAnswerAges(page) {
  await modifyResponses(page, "**/v1/queries/*", (answer) => (answer.staleness_ms = 1));
  await runQuery(page, "SELECT 1");
  assert.match(await getFigure(page, "Age of the data"), /fresh$/);
  await page.clock.setSystemTime(Date.now() + 16 * 60_000);
  await page.getByText(/^1[67] min, stale$/).waitFor();
  await page.clock.setSystemTime(Date.now());
}

async function checkReloadDuringQuery(page) {
  await submitStatement(page, ENDLESS_SQL);
  const [, queryId] = (await page.getByText(/is running/).innerText()).match(/Query (\d+)/);
  await modifyResponses(page, "**/awaited_sites", (siteIds) => siteIds.push(3));
  await page.reload();
  await page.getByText(`Query ${queryId} is waiting for site #3`).waitFor();
  assert.equal(await page.getByLabel("SQL").inputValue(), ENDLESS_SQL);
  await clickButton(page, "Cancel");
  await page.getByText(`Query ${queryId} was cancelled`).waitFor();
}

async function checkLostCoordinator(page) {
  await modifyResponses(page, "**/v1/peers", (peers) =>
    peers.push({ name: "other", host: "10.0.0.2", http_port: 7400 }),
  );
  await Promise.all([page.waitForResponse("**/v1/peers"), page.reload()]);
  await submitStatement(page, ENDLESS_SQL);
  await page.getByText(/is running/).waitFor();
  // A request that gets no JSON is one without an answer.
  await page.route("**/v1/**", (route) => route.fulfill({ body: "" }));
  await clickButton(page, "Cancel");
  await page
    .getByText(/^The query was not cancelled. This coordinator does not answer.* https:..10.0.0.2:7400/)
    .waitFor();
  await openPage(page, "History");
  await openPage(page, "Query");
  await page.getByLabel("Tables").getByRole("alert").waitFor();
  await page.getByRole("button", { name: "Reconnect" }).waitFor();
  await page.unrouteAll();
  await clickButton(page, "Reconnect");
  await page.locator("aside summary").first().waitFor();
  await clickButton(page, "Cancel");
  await page.getByText(/Query \d+ was cancelled/).waitFor();
}

async function checkAudit(page) {
  await openPage(page, "Audit");
  assert.match(await page.locator("tr", { hasText: "view_created" }).innerText(), /carpool.*shelves AS SELECT/s);
}

async function checkHistory(page) {
  await openPage(page, "History");
  assert.match(await page.locator("tbody tr").first().innerText(), /carpool\s+SELECT count.*cancelled/s);
  assert.equal(await page.locator("main img").count(), 0);
}

module.exports = [
  checkAnswerAndPlan,
  checkErrors,
  checkTablesAndViews,
  checkPagingAndExport,
  checkReloadDuringQuery,
  checkLostCoordinator,
  checkAudit,
  checkHistory,
  checkExportOfNegativeValues,
  checkFailedDownloadIsReported,
  checkViewStatementsAndKeywords,
  checkReassignOwnedRunsAsAStatement,
  checkPasswordIsNotKept,
  checkStatementOutlastsTheRequestTimeout,
  checkAnswerAges,
  checkAnswerAgeAfterClockIsSetBack,
];
