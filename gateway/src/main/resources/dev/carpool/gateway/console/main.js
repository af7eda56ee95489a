// Sign-in, and the choice of a page from the URL's fragment, such as #windows/123.

import { SESSION_END_EVENT, isOperator, loadPeerUrls, sendRequest, signIn, signInWithPassword } from "./api.js";
import { showCosts } from "./costs.js";
import { createAlert, createButton, createElement, createErrorAlert, createNote } from "./dom.js";
import { showAudit, showHistory } from "./history.js";
import { SQL_KEY, showQuery } from "./query.js";
import { showSavings } from "./savings.js";
import { clearSession, getSession } from "./session.js";
import { showSites } from "./sites.js";
import { showWaits } from "./waits.js";
import { showPlanOfQuery, showWindows } from "./windows.js";

/**
 * The signal aborts when the user leaves the page.
 * @type {Map<string, (container: HTMLElement, signal: AbortSignal, ...parts: string[]) => unknown>}
 */
const PAGES = new Map([
  ["query", showQuery],
  ["history", showHistory],
  ["waits", showWaits],
  ["costs", showCosts],
  ["windows", showWindows],
  ["query-plan", showPlanOfQuery],
  ["sites", showSites],
  ["savings", showSavings],
  ["audit", showAudit],
]);

let pageController = new AbortController();

/** @type {(container: HTMLElement, onSignIn: () => unknown) => void} */
function showSignIn(container, onSignIn) {
  const name = createElement("input", { autocomplete: "username" });
  const input = createElement("input", { type: "password", required: "", autocomplete: "current-password" });
  const message = createElement("div");
  const submit = async (event) => {
    event.preventDefault();
    try {
      await (name.value ? signInWithPassword(name.value.trim(), input.value) : signIn(input.value.trim()));
      onSignIn();
    } catch (error) {
      message.replaceChildren(createErrorAlert(error));
    }
  };
  container.append(
    createElement(
      "form",
      { class: "sign-in", submit },
      createElement("h1", {}, "Sign in"),
      createElement("label", {}, "Token or password", input),
      createElement("label", {}, "User name, for a password", name),
      createElement("button", { class: "primary" }, "Sign in"),
      message,
      createNote("Your operator has your token. The operator's own is in cluster.json."),
    ),
  );
  input.focus();
}

/**
 * Clears the tab, and ends the user's sessions at every coordinator.
 * @param {string} token the token of one of those sessions
 */
async function signOut(token) {
  pageController.abort();
  clearSession();
  try {
    await sendRequest("DELETE", "/v1/sessions", { token });
  } catch (error) {
    if (error.status !== 401) {
      document.body.append(
        createElement(
          "main",
          {},
          createErrorAlert(error, "This tab is signed out, but your other sessions have not ended. "),
          createButton("Try again", () => signOut(token)),
          createButton("Continue", () => location.replace("/")),
        ),
      );
      return;
    }
  }
  location.replace("/");
}

/** Clears the tab. Only this page's memory keeps the SQL, and gives it back only to the same user. */
function handleSessionEnd() {
  const userName = getSession().user.name;
  const sql = sessionStorage.getItem(SQL_KEY) ?? "";
  pageController.abort();
  removeEventListener("hashchange", showPage);
  clearSession();
  const container = createElement(
    "main",
    {},
    createAlert("Your session has ended: it expired, you signed out elsewhere, or your token was revoked."),
  );
  document.body.append(container);
  showSignIn(container, () => {
    if (getSession().user.name === userName) {
      sessionStorage.setItem(SQL_KEY, sql);
    }
    location.reload();
  });
}

/** @returns {void} */
function startConsole() {
  showPage();
  if (getSession()) {
    loadPeerUrls();
  }
}

/** @returns {Promise<void>} */
async function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const session = getSession();
  const container = createElement("div");
  document.querySelector("main").replaceChildren(container);
  document.querySelector("nav").hidden = !session;
  document.querySelector("#user-name").textContent = session?.user.name;
  const [requestedName, ...parts] = location.hash.slice(1).split("/");
  const name = PAGES.has(requestedName) ? requestedName : "query";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
    link.hidden = link.hash === "#audit" && !isOperator();
  }
  try {
    await (session ? PAGES.get(name)(container, pageController.signal, ...parts) : showSignIn(container, startConsole));
  } catch (error) {
    container.append(createErrorAlert(error));
  }
}

document.querySelector("#sign-out").addEventListener("click", () => signOut(getSession().token));
addEventListener(SESSION_END_EVENT, handleSessionEnd);
addEventListener("hashchange", showPage);
startConsole();
