// Nothing of a user's is left in a tab after Sign out. Each check gets a new tab.
const assert = require("node:assert/strict");
const { clickButton, openPage, runQuery, signIn, submitStatement } = require("./pages.js");

const SECRET = "operator_secret";
const FIRST_URL = process.env.CARPOOL_URL;
/** The browser resolves this name to the same coordinator, and treats it as another one. */
const SECOND_HOST = "second-coordinator";
const SECOND_URL = FIRST_URL.replace(new URL(FIRST_URL).hostname, SECOND_HOST);

async function runOperatorQuery(page) {
  await page.goto(FIRST_URL);
  await signIn(page, process.env.OPERATOR_TOKEN);
  await runQuery(page, `SELECT '${SECRET}'`);
}

async function switchToAnalyst(page) {
  await clickButton(page, "Sign out");
  await signIn(page, process.env.ANALYST_TOKEN);
  await page.getByLabel("SQL").waitFor();
}

/** Playwright does not follow a page into the back/forward cache, so this reads the tab through the browser. */
async function evaluateInTab(session, expression) {
  for (let attempt = 0; attempt < 2400; attempt++) {
    const response = await session.send("Runtime.evaluate", { expression }).catch(() => null);
    if (response?.result.value) {
      return response.result.value;
    }
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  throw new Error(`The expression has no value: ${expression}`);
}

/** Goes back by entryCount entries to the first coordinator, and checks what the tab then holds. */
async function checkEarlierEntry(page, entryCount) {
  const session = await page.context().newCDPSession(page);
  await session.send("Runtime.evaluate", { expression: `document.title = "Left"; history.go(${-entryCount})` });
  const content = await evaluateInTab(
    session,
    `document.title === "Carpool" && document.querySelector("main h1") && JSON.stringify([document.body.innerText,
       [...document.querySelectorAll("textarea, input")].map((field) => field.value), { ...sessionStorage }])`,
  );
  assert.ok(!content.includes(SECRET) && !content.includes(process.env.OPERATOR_TOKEN), content);
  return content;
}

async function signOutAtSecondCoordinator(page) {
  await runOperatorQuery(page);
  await page.goto(SECOND_URL);
  await signIn(page, process.env.OPERATOR_TOKEN);
  await switchToAnalyst(page);
}

async function checkBackToOtherCoordinator(page) {
  await signOutAtSecondCoordinator(page);
  assert.match(await checkEarlierEntry(page, 1), /Sign in/);
}

/** The page between the two consoles runs no script. The operator has not signed out, so its session is still valid. */
async function checkBackThroughOtherPage(page) {
  await runOperatorQuery(page);
  await page.goto(`${FIRST_URL}/health`);
  await page.goto(SECOND_URL);
  await signIn(page, process.env.ANALYST_TOKEN);
  await switchToAnalyst(page);
  const session = await page.context().newCDPSession(page);
  await page.evaluate("history.back()");
  await evaluateInTab(session, `location.pathname === "/health" && document.readyState === "complete"`);
  assert.match(await checkEarlierEntry(page, 1), /Sign in/);
}

async function checkAddressOfOtherCoordinator(page) {
  await signOutAtSecondCoordinator(page);
  await page.goto(FIRST_URL);
  assert.equal(await page.locator("h1").innerText(), "Sign in");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
}

/** A page without scripts shows what developer tools can read of the other coordinator's storage. */
async function checkStoredTokenOfOtherCoordinator(page) {
  await signOutAtSecondCoordinator(page);
  await page.goto(`${FIRST_URL}/health`);
  const stored = await page.evaluate(() => sessionStorage.getItem("carpool.session"));
  assert.ok(!stored.includes(process.env.OPERATOR_TOKEN), stored);
  assert.equal(await getTokenStatus(page, JSON.parse(stored).token), 401);
}

async function checkFailedSignOutIsRepeated(page) {
  await runOperatorQuery(page);
  const { token } = JSON.parse(await page.evaluate(() => sessionStorage.getItem("carpool.session")));
  await page.route("**/v1/sessions", (route) => route.abort(), { times: 1 });
  await clickButton(page, "Sign out");
  assert.match(await page.getByRole("alert").innerText(), /other sessions have not ended/);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.equal(await getTokenStatus(page, token), 200);
  await clickButton(page, "Try again");
  await page.getByLabel("Token").waitFor();
  assert.equal(await getTokenStatus(page, token), 401);
}

/** Ends the operator's sessions behind the tab's back, presses Run, and returns the editor's text after a sign-in with token. */
async function readDraftAfterSessionEnd(page, token) {
  await runOperatorQuery(page);
  await page.evaluate((headers) => fetch("/v1/sessions", { method: "DELETE", headers }).then(() => null), {
    Authorization: `Bearer ${process.env.OPERATOR_TOKEN}`,
  });
  await clickButton(page, "Run");
  await page.getByText("Your session has ended").waitFor();
  assert.ok(
    !(await page.evaluate("JSON.stringify([document.body.innerText, { ...sessionStorage }])")).includes(SECRET),
  );
  await signIn(page, token);
  return page.getByLabel("SQL").inputValue();
}

async function checkDraftReturnsToItsUser(page) {
  assert.equal(await readDraftAfterSessionEnd(page, process.env.OPERATOR_TOKEN), `SELECT '${SECRET}'`);
}

async function checkDraftIsHiddenFromAnotherUser(page) {
  assert.equal(await readDraftAfterSessionEnd(page, process.env.ANALYST_TOKEN), "");
}

async function checkSignInWithPassword(page) {
  await runOperatorQuery(page);
  await submitStatement(page, "DROP ROLE IF EXISTS maría");
  await page.getByText("DROP ROLE succeeded").waitFor();
  await submitStatement(page, "CREATE USER maría PASSWORD 'contraseña'");
  await page.getByText("CREATE ROLE succeeded").waitFor();
  await clickButton(page, "Sign out");
  await page.getByLabel("User name").fill("maría");
  await page.getByLabel("Token").fill("contraseña");
  await clickButton(page, "Sign in");
  await runQuery(page, "SELECT current_user");
  assert.deepEqual(await page.locator("td").allInnerTexts(), ["maría"]);
}

function getTokenStatus(page, token) {
  return page.evaluate(async (headers) => (await fetch("/v1/users/me", { headers })).status, {
    Authorization: `Bearer ${token}`,
  });
}

async function checkBackToSignedOutPage(page) {
  await runOperatorQuery(page);
  await openPage(page, "History");
  await page.getByText(SECRET).first().waitFor();
  await page.goto(`${SECOND_URL}/health`);
  await page.goto(FIRST_URL);
  await switchToAnalyst(page);
  await checkEarlierEntry(page, 2);
}

async function checkBackToEditor(page) {
  await runOperatorQuery(page);
  await page.goto(FIRST_URL);
  await switchToAnalyst(page);
  assert.match(await checkEarlierEntry(page, 1), /north/);
}

module.exports = {
  SECOND_HOST,
  signOutChecks: [
    checkBackToOtherCoordinator,
    checkBackThroughOtherPage,
    checkAddressOfOtherCoordinator,
    checkStoredTokenOfOtherCoordinator,
    checkFailedSignOutIsRepeated,
    checkBackToSignedOutPage,
    checkBackToEditor,
    checkDraftReturnsToItsUser,
    checkDraftIsHiddenFromAnotherUser,
    checkSignInWithPassword,
  ],
};
