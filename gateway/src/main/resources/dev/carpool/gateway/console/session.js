// The signed-in user of this tab.
//
// The tab keeps a session's token, which Sign out ends at every coordinator. But each coordinator's address has its own
// session storage, with the user's SQL, which a sign-out at another address cannot clear. All addresses share the tab's
// name, though. So a stored session is used only while that name is its id, and every sign-in and sign-out replaces it.

/**
 * @import { User } from "./types.js"
 * @typedef {{id: string, token: string, user: User}} Session
 */

const SESSION_KEY = "carpool.session";
const NEXT_ENTRY_KEY = "carpool.next_entry";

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

/**
 * Removes everything of the user's from this tab.
 * @returns {void}
 */
export function clearSession() {
  sessionStorage.clear();
  window.name = "";
  document.body.replaceChildren();
}

/**
 * Back and Forward can restore an earlier name, so it proves nothing. The session stays only if this address's last
 * console page left directly for this history entry: any other page may have been reached from another address.
 */
function validateSessionAfterTraversal() {
  if (
    !window.navigation?.activation?.from ||
    sessionStorage.getItem(NEXT_ENTRY_KEY) !== window.navigation.currentEntry.key
  ) {
    sessionStorage.clear();
  }
  window.name = getSession()?.id ?? "";
}

if (performance.getEntriesByType("navigation")[0]?.type === "back_forward") {
  validateSessionAfterTraversal();
} else if (getSession()?.id !== window.name) {
  sessionStorage.clear();
}

addEventListener("pageswap", (event) => {
  if (event.activation && getSession()) {
    sessionStorage.setItem(NEXT_ENTRY_KEY, event.activation.entry.key);
  }
});

// A page in the back/forward cache may be shown to a later user, so it is emptied and then loaded again.
addEventListener("pagehide", () => document.body.replaceChildren());
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    validateSessionAfterTraversal();
    location.reload();
  }
  sessionStorage.removeItem(NEXT_ENTRY_KEY);
});
