// The coordinator's HTTP API. The token stays in this tab's session storage and travels only in a header.

import { createAlert } from "./dom.js";

const TOKEN_KEY = "carpool.token";
const REFRESH_INTERVAL_MS = 2000;

export class ApiError extends Error {
  constructor(status, error) {
    super(`${error.code}: ${error.message}`);
    this.status = status;
  }
}

export function isSignedIn() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Keeps the token if the coordinator accepts it. */
export async function signIn(token) {
  await sendRequest("GET", "/v1/status", { token });
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function signOut() {
  sessionStorage.clear();
  location.reload();
}

/** Returns the response's JSON body, or throws ApiError. A network failure throws fetch's TypeError. */
export async function sendRequest(method, path, { body, signal, token = sessionStorage.getItem(TOKEN_KEY) } = {}) {
  const response = await fetch(path, {
    method,
    signal,
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
  });
  const json = await response.json();
  if (response.status === 401 && isSignedIn()) {
    signOut();
  }
  if (!response.ok) {
    throw new ApiError(response.status, json.error);
  }
  return json;
}

export function describeError(error) {
  return error instanceof ApiError ? error.message : `The request failed: ${error.message}`;
}

/** Fills container from path until signal aborts. After a failure, an alert precedes the last content. */
export async function refreshUntilAborted(container, path, createContent, signal) {
  let content = [];
  while (!signal.aborted) {
    if (!document.hidden && getSelection().isCollapsed) {
      try {
        content = createContent(await sendRequest("GET", path, { signal }));
        container.replaceChildren(...content);
      } catch (error) {
        container.replaceChildren(createAlert(`Not updating. ${describeError(error)}`), ...content);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}
