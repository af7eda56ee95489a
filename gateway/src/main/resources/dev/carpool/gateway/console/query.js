// The query page. Its elements outlive navigation. The SQL and the latest request are in the tab's session storage, so
// after a reload the page follows the same query again.

import { createAnswer, downloadFailure } from "./answer.js";
import { ApiError, isOutcomeUnknown, sendLongRequest, sendRequest, sendWithRetries } from "./api.js";
import { getServerTimeMs } from "./clock.js";
import { createAlert, createButton, createElement, createErrorAlert, createNote } from "./dom.js";
import { formatDuration, formatSites } from "./format.js";
import { createSchemaBrowser } from "./schema.js";
import { createRandomId } from "./session.js";

/**
 * @import { Answer } from "./types.js"
 * @typedef {{sql: string, idempotencyKey: string, submittedAtMs?: number, queryId?: string}} QueryRequest
 */

export const SQL_KEY = "carpool.sql";
const REQUEST_KEY = "carpool.request";
const POLL_WAIT_MS = 1000;
const POLL_TIMEOUT_MS = 12_000;
const PASSWORD_LITERAL = /\bpassword\s*(e?'|\$)/i;

const editor = createElement(
  "textarea",
  {
    rows: 8,
    required: "",
    spellcheck: "false",
    "aria-label": "SQL",
    placeholder: "SELECT ...",
    input: () => sessionStorage.setItem(SQL_KEY, PASSWORD_LITERAL.test(editor.value) ? "" : editor.value),
    keydown: (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
        runButton.click();
      }
    },
  },
  sessionStorage.getItem(SQL_KEY),
);
const runButton = createElement("button", { class: "primary", title: "Ctrl+Enter" }, "Run");
const cancelButton = createButton("Cancel", cancelQuery);
const cancelFailure = createElement("div");
const output = createElement("section", { "aria-label": "Answer" });
const schema = createElement("aside", { "aria-label": "Tables" });
const form = createElement(
  "form",
  { submit: submitStatement },
  editor,
  createElement("p", { class: "toolbar" }, runButton, cancelButton),
);
cancelButton.disabled = true;

/** @param {HTMLElement} container */
export function showQuery(container) {
  container.append(
    createElement("h1", {}, "Query"),
    createElement(
      "div",
      { class: "workspace" },
      createElement("div", {}, form, cancelFailure, downloadFailure, output),
      schema,
    ),
  );
  editor.focus();
  loadSchema();
  if (readRequest() && !output.hasChildNodes()) {
    followQuery(readRequest());
  }
}

/** @returns {QueryRequest | null} */
function readRequest() {
  return JSON.parse(sessionStorage.getItem(REQUEST_KEY));
}

/** @param {QueryRequest | null} request */
function storeRequest(request) {
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(request));
}

/** @returns {Promise<void>} */
async function loadSchema() {
  const insertText = (text) => {
    editor.setRangeText(text, editor.selectionStart, editor.selectionEnd, "end");
    editor.dispatchEvent(new Event("input"));
    editor.focus();
  };
  try {
    schema.replaceChildren(...createSchemaBrowser(await sendRequest("GET", "/v1/tables"), insertText));
  } catch (error) {
    schema.replaceChildren(createErrorAlert(error));
  }
}

/** @type {(sql: string) => boolean} */
function isChangeStatement(sql) {
  let commentDepth = 0;
  let isLineComment = false;
  for (const [token] of sql.matchAll(/\/\*|\*\/|--|\w+|[\r\n]|\S/g)) {
    if (isLineComment) {
      isLineComment = token !== "\n" && token !== "\r";
    } else if (token === "/*" || commentDepth > 0) {
      commentDepth += Number(token === "/*") - Number(token === "*/");
    } else if (token === "--") {
      isLineComment = true;
    } else if (token.trim() !== "") {
      return /^(create|drop|alter|comment|insert|delete|truncate|grant|revoke|reassign)$/i.test(token);
    }
  }
  return false;
}

/** @param {SubmitEvent} event */
async function submitStatement(event) {
  event.preventDefault();
  const sql = editor.value;
  if (!isChangeStatement(sql)) {
    return followQuery({ sql, idempotencyKey: createRandomId() });
  }
  storeRequest(null);
  runButton.disabled = true;
  output.replaceChildren(createNote("The statement is running… If it reads rows, History can cancel its query."));
  try {
    const { command, warnings = [] } = await sendLongRequest("POST", "/v1/statements", { sql });
    if (PASSWORD_LITERAL.test(sql) && editor.value === sql) {
      editor.value = "";
    }
    await loadSchema();
    output.replaceChildren(
      createNote(`${command} succeeded.`),
      ...warnings.map((warning) => createAlert(`Warning: ${warning}`)),
    );
  } catch (error) {
    showError(error, sql);
    if (isOutcomeUnknown(error)) {
      output.append(createNote("The statement may have taken effect. Check that before you run it again."));
    }
  } finally {
    runButton.disabled = false;
  }
}

/**
 * Submits the request unless it has a query id, and shows the query's progress and outcome.
 * @param {QueryRequest} request
 */
async function followQuery(request) {
  runButton.disabled = true;
  cancelFailure.replaceChildren();
  output.replaceChildren(createNote("Submitting…"));
  try {
    storeRequest(request);
    const body = { sql: request.sql, idempotency_key: request.idempotencyKey };
    const startMs = performance.now();
    request.queryId ??= (await sendWithRetries("POST", "/v1/queries", { body })).query_id;
    request.submittedAtMs ??= getServerTimeMs() - (performance.now() - startMs);
    storeRequest(request);
    cancelButton.disabled = false;
    const query = await awaitOutcome(request);
    cancelFailure.replaceChildren();
    if (query.state === "failed") {
      throw new ApiError(200, query.error);
    }
    output.replaceChildren(
      query.state === "cancelled"
        ? createNote(`Query ${query.query_id} was cancelled.`)
        : createAnswer(query, Math.max(0, query.completed_at_ms - request.submittedAtMs)),
    );
  } catch (error) {
    showError(error, request.sql);
    if (isOutcomeUnknown(error)) {
      output.append(
        createNote(
          "The query may still be running. ",
          createButton("Reconnect", () => Promise.all([loadSchema(), followQuery(request)])),
        ),
      );
    } else {
      storeRequest(null);
    }
  } finally {
    runButton.disabled = false;
    cancelButton.disabled = true;
  }
}

/** @type {(request: QueryRequest) => Promise<Answer>} */
async function awaitOutcome(request) {
  const path = `/v1/queries/${request.queryId}`;
  let activity = "running";
  for (;;) {
    const elapsed = formatDuration(getServerTimeMs() - request.submittedAtMs);
    output.replaceChildren(createNote(`Query ${request.queryId} is ${activity}… ${elapsed}`));
    const query = await sendWithRetries("GET", `${path}?wait_ms=${POLL_WAIT_MS}`, { timeoutMs: POLL_TIMEOUT_MS });
    if (query.state !== "queued" && query.state !== "running") {
      return query;
    }
    const siteIds = await sendWithRetries("GET", `${path}/awaited_sites`, { timeoutMs: POLL_TIMEOUT_MS });
    activity = siteIds.length > 0 ? `waiting for ${formatSites(siteIds)}` : query.state;
  }
}

/** @returns {Promise<void>} */
async function cancelQuery() {
  cancelFailure.replaceChildren();
  try {
    await sendWithRetries("DELETE", `/v1/queries/${readRequest().queryId}`);
  } catch (error) {
    cancelFailure.replaceChildren(createErrorAlert(error, "The query was not cancelled. "));
  }
}

/**
 * Shows an error, and selects the word in the editor at which a syntax error is.
 * @type {(error: ApiError, sql: string) => void}
 */
function showError(error, sql) {
  let location = "";
  if (error.position) {
    const precedingText = [...sql].slice(0, error.position - 1).join("");
    const lines = precedingText.split("\n");
    location = `Line ${lines.length}, column ${[...lines.at(-1)].length + 1}: `;
    const [word] = sql.slice(precedingText.length).match(/^(\w+|.?)/u);
    editor.setSelectionRange(precedingText.length, precedingText.length + word.length);
    editor.focus();
  }
  output.replaceChildren(createErrorAlert(error, location));
}
