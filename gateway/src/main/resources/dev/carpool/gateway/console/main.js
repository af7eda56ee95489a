// Sign-in, and the choice of a page from the URL's fragment, such as #windows/123.

import { describeError, isSignedIn, signIn, signOut } from "./api.js";
import { createAlert, createElement, createNote } from "./dom.js";
import { showQuery } from "./query.js";
import { showSavings } from "./savings.js";
import { showSites } from "./sites.js";
import { showPlanOfQuery, showWindows } from "./windows.js";

/** Each page is a function (container, signal, argument). The signal aborts when the user leaves the page. */
const PAGES = new Map([
  ["query", showQuery],
  ["windows", showWindows],
  ["query-plan", showPlanOfQuery],
  ["sites", showSites],
  ["savings", showSavings],
]);

let pageController = new AbortController();

function showSignIn(container) {
  const input = createElement("input", { type: "password", required: "", autocomplete: "current-password" });
  const message = createElement("div");
  const submit = async (event) => {
    event.preventDefault();
    try {
      await signIn(input.value.trim());
      showPage();
    } catch (error) {
      message.replaceChildren(createAlert(describeError(error)));
    }
  };
  container.append(
    createElement(
      "form",
      { class: "sign-in", submit },
      createElement("h1", {}, "Sign in"),
      createElement("label", {}, "Token", input),
      createElement("button", { class: "primary" }, "Sign in"),
      message,
      createNote("The operator's token is in cluster.json. An analyst's token opens everything but the plans."),
    ),
  );
  input.focus();
}

async function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const container = createElement("div");
  document.querySelector("main").replaceChildren(container);
  document.querySelector("nav").hidden = !isSignedIn();
  const [requestedName, argument] = location.hash.slice(1).split("/");
  const name = PAGES.has(requestedName) ? requestedName : "query";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  }
  try {
    await (isSignedIn() ? PAGES.get(name) : showSignIn)(container, pageController.signal, argument);
  } catch (error) {
    container.append(createAlert(describeError(error)));
  }
}

document.querySelector("#sign-out").addEventListener("click", signOut);
addEventListener("hashchange", showPage);
showPage();
