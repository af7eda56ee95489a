// Actions on the console that the checks share.

function getFigure(page, label) {
  return page.locator(`dt:text-is("${label}") + dd`).innerText();
}

function clickButton(scope, name) {
  return scope.locator(`button:text-is("${name}"):visible`).first().click();
}

async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function openPage(page, name) {
  await page.getByRole("link", { name, exact: true }).click();
  await page.locator(`a[aria-current]:text-is("${name}")`).waitFor();
}

async function submitStatement(page, sql) {
  await openPage(page, "Query");
  await page.getByLabel("SQL").fill(sql);
  await clickButton(page, "Run");
}

async function runQuery(page, sql) {
  await submitStatement(page, sql);
  await page.locator("section td, section [role=alert]").first().waitFor();
}

/** Passes each real response for the URL pattern through change, which modifies it. */
function modifyResponses(page, pattern, change) {
  return page.route(pattern, async (route) => {
    const json = await (await route.fetch()).json();
    change(json);
    await route.fulfill({ json });
  });
}

module.exports = { clickButton, getFigure, modifyResponses, openPage, runQuery, signIn, submitStatement };
