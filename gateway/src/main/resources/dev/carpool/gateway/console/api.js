// The coordinator's HTTP API. The session's token stays in this tab's session storage and travels only in a header.

import { isServerTimeKnown, setServerTime } from "./clock.js";
import { getSession, startSession } from "./session.js";

/** The window gets this event when the coordinator refuses the tab's session. */
export const SESSION_END_EVENT = "carpool-session-end";

const STATUS_PATH = "/v1/status";
const DEFAULT_TIMEOUT_MS = 40_000;
const PROBE_INTERVAL_MS = 10_000;
const RETRY_DELAY_MS = 500;
const RETRY_PERIOD_MS = 15_000;

/** What to tell a user instead of the API's text, by HTTP status. Status 0 stands for no response. */
const EXPLANATIONS = new Map([
  [0, "This coordinator does not answer. Check your connection, or open another coordinator's address."],
  [401, "This token is not valid."],
  [403, "Your account is not allowed to see this."],
  [410, "The rows of this answer are no longer stored. Run the query again."],
  [429, "The cluster is too busy to accept this request. Try again in a moment."],
  [500, "Carpool had an internal error. Give the details to your operator."],
  [503, "The cluster cannot serve this request at the moment. The details say why."],
]);

/** @type {string[]} */
let peerUrls = [];

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{code: string, message: string, position?: number}} error
   */
  constructor(status, error) {
    const peerHint = status === 0 && peerUrls.length > 0 ? ` The others are at ${peerUrls.join(" and ")}` : "";
    super((EXPLANATIONS.get(error.code.startsWith("XX") ? 500 : status) ?? error.message) + peerHint);
    this.status = status;
    this.details = this.message === error.message ? `SQLSTATE ${error.code}` : `${error.code} ${error.message}`;
    this.position = error.position;
  }
}

/**
 * Learns the other coordinators' addresses, which this one cannot tell once it is lost.
 * @returns {Promise<void>}
 */
export async function loadPeerUrls() {
  const peers = await sendRequest("GET", "/v1/peers").catch(() => []);
  peerUrls = peers.map(
    ({ host, http_port }) => `${location.protocol}//${host.includes(":") ? `[${host}]` : host}:${http_port}`,
  );
}

/** @returns {boolean} */
export function isOperator() {
  return getSession()?.user.role === "OPERATOR";
}

/**
 * Exchanges the user's token for a session.
 * @param {string} token
 * @returns {Promise<void>}
 */
export async function signIn(token) {
  const user = await sendRequest("GET", "/v1/users/me", { token });
  const session = await sendRequest("POST", "/v1/sessions", { token, body: { token } });
  startSession(session.token, user);
}

/**
 * Exchanges a role's own or LDAP password for a session.
 * @param {string} name
 * @param {string} password
 * @returns {Promise<void>}
 */
export async function signInWithPassword(name, password) {
  const credentials = btoa(String.fromCodePoint(...new TextEncoder().encode(`${name}:${password}`)));
  const { token } = await sendRequest("POST", "/v1/logins", { token: credentials, scheme: "Basic" }).catch((error) => {
    if (error.status === 401) {
      error.message = "This user name or password is not valid. For a token, leave the user name empty.";
    }
    throw error;
  });
  startSession(token, await sendRequest("GET", "/v1/users/me", { token }));
}

/**
 * @param {number} durationMs
 * @returns {Promise<void>}
 */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Returns the response's JSON body, or throws ApiError. A paused coordinator keeps its connections open, so every
 * request has a timeout, or a signal that replaces it.
 * @param {string} method
 * @param {string} path
 * @param {{body?: object, timeoutMs?: number, signal?: AbortSignal, token?: string, scheme?: string}} [options]
 * @returns {Promise<any>}
 */
export async function sendRequest(
  method,
  path,
  {
    body,
    timeoutMs = DEFAULT_TIMEOUT_MS,
    signal = AbortSignal.timeout(timeoutMs),
    token = getSession()?.token,
    scheme = "Bearer",
  } = {},
) {
  let response, json;
  try {
    response = await fetch(path, {
      method,
      signal,
      cache: "no-store",
      // A sign-out must arrive even if its user closes the tab at once.
      keepalive: method === "DELETE",
      headers: { Authorization: `${scheme} ${encodeURI(token)}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
    });
    json = await response.json();
  } catch (error) {
    throw new ApiError(0, { code: error.name, message: error.message });
  }
  if (response.status === 401 && getSession()) {
    dispatchEvent(new Event(SESSION_END_EVENT));
  }
  if (!response.ok) {
    // A refused statement, unlike a refused page, has a message that the user needs.
    throw new ApiError(response.status === 403 && body ? 400 : response.status, json.error);
  }
  if (path === STATUS_PATH) {
    setServerTime(json.time_ms);
  } else if (!isServerTimeKnown() && scheme === "Bearer") {
    await sendRequest("GET", STATUS_PATH, { token, timeoutMs });
  }
  return json;
}

/**
 * Sends a request that takes as long as its work, and waits for as long as the coordinator answers others.
 * @type {(method: string, path: string, body: object) => Promise<any>}
 */
export async function sendLongRequest(method, path, body) {
  const controller = new AbortController();
  const timer = setInterval(
    () => sendRequest("GET", "/v1/users/me").catch((error) => error.status === 0 && controller.abort()),
    PROBE_INTERVAL_MS,
  );
  try {
    return await sendRequest(method, path, { body, signal: controller.signal });
  } finally {
    clearInterval(timer);
  }
}

/**
 * Repeats an idempotent request while its outcome is unknown, as during an election.
 * @param {string} method
 * @param {string} path
 * @param {{body?: object, timeoutMs?: number}} [options]
 * @returns {Promise<any>}
 */
export async function sendWithRetries(method, path, options) {
  const deadlineMs = performance.now() + RETRY_PERIOD_MS;
  for (;;) {
    try {
      return await sendRequest(method, path, options);
    } catch (error) {
      if (!isOutcomeUnknown(error) || performance.now() > deadlineMs) {
        throw error;
      }
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/**
 * @param {ApiError} error
 * @returns {boolean}
 */
export function isOutcomeUnknown(error) {
  return error.status === 0 || error.status === 503;
}
