// The signed-in user of this tab.
//
// Each coordinator's address has its own session storage, which a sign-out at another address cannot clear. All
// addresses share the tab's name, though. So a session is valid only while that name is its id, and every sign-in and
// sign-out replaces the name.

/**
 * @import { User } from "./types.js"
 * @typedef {{id: string, token: string, user: User}} Session
 */

const SESSION_KEY = "carpool.session";

/** @returns {Session | null} */
export function getSession() {
  return JSON.parse(sessionStorage.getItem(SESSION_KEY));
}

/** @returns {string} */
export function createRandomId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @type {(token: string, user: User) => void} */
export function startSession(token, user) {
  sessionStorage.clear();
  window.name = createRandomId();
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ id: window.name, token, user }));
}

/** @returns {void} */
export function signOut() {
  sessionStorage.clear();
  window.name = "";
  // The page stays on screen for as long as the coordinator does not answer.
  document.body.replaceChildren();
  location.replace("/");
}

/** Back and Forward can restore an earlier name, so it proves nothing unless the tab comes from this address. */
function validateSessionAfterTraversal() {
  if (!window.navigation?.activation?.from) {
    sessionStorage.clear();
  }
  window.name = getSession()?.id ?? "";
}

if (performance.getEntriesByType("navigation")[0]?.type === "back_forward") {
  validateSessionAfterTraversal();
} else if (getSession()?.id !== window.name) {
  sessionStorage.clear();
}

// A page in the back/forward cache may be shown to a later user, so it is emptied and then loaded again.
addEventListener("pagehide", () => document.body.replaceChildren());
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    validateSessionAfterTraversal();
    location.reload();
  }
});
