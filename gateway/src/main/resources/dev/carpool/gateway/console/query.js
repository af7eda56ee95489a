// The query page. Its elements outlive navigation, so a running query and its answer are there on return.

import { ApiError, describeError, sendRequest } from "./api.js";
import { createAlert, createElement, createFigures, createNote, createTable } from "./dom.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";

const POLL_WAIT_MS = 10_000;
const RETRY_DELAY_MS = 500;
const MAX_ATTEMPT_COUNT = 20;
const ROWS_PER_STEP = 1000;
const NUMERIC_TYPE = /^(smallint|integer|bigint|numeric|real|double precision)/;

const editor = createElement("textarea", {
  rows: 8,
  required: "",
  spellcheck: "false",
  "aria-label": "SQL",
  placeholder: "SELECT ...",
  keydown: (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      runButton.click();
    }
  },
});
const runButton = createElement("button", { class: "primary", title: "Ctrl+Enter" }, "Run");
const cancelButton = createElement("button", { type: "button", disabled: "", click: cancelQuery }, "Cancel");
const output = createElement("section", { "aria-label": "Answer" });
const form = createElement("form", { submit: runQuery }, editor, createElement("p", {}, runButton, " ", cancelButton));
let runningQueryPath = null;

export function showQuery(container) {
  container.append(createElement("h1", {}, "Query"), form, output);
  editor.focus();
}

/** Repeats a request while its outcome is unknown, as during an election. */
async function sendWithRetries(method, path, body) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await sendRequest(method, path, { body });
    } catch (error) {
      if ((error instanceof ApiError && error.status !== 503) || attemptCount === MAX_ATTEMPT_COUNT) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

async function runQuery(event) {
  event.preventDefault();
  runButton.disabled = true;
  output.replaceChildren(createNote("Submitting…"));
  const startMs = performance.now();
  try {
    const request = { sql: editor.value, idempotency_key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    let query = await sendWithRetries("POST", "/v1/queries", request);
    runningQueryPath = `/v1/queries/${query.query_id}`;
    cancelButton.disabled = false;
    do {
      output.replaceChildren(createNote(`Query ${query.query_id} is ${query.state ?? "running"}…`));
      query = await sendWithRetries("GET", `${runningQueryPath}?wait_ms=${POLL_WAIT_MS}`);
    } while (query.state === "queued" || query.state === "running");
    if (query.error) {
      throw new ApiError(200, query.error);
    }
    output.replaceChildren(createSummary(query, performance.now() - startMs), createRows(query));
  } catch (error) {
    output.replaceChildren(createAlert(describeError(error)));
  } finally {
    runButton.disabled = false;
    cancelButton.disabled = true;
  }
}

async function cancelQuery() {
  try {
    await sendWithRetries("DELETE", runningQueryPath);
  } catch (error) {
    output.append(createAlert(describeError(error)));
  }
}

function createSummary(answer, waitMs) {
  const laggingText = answer.lagging_sites.length > 0 ? ` Lagging sites: ${answer.lagging_sites.join(", ")}.` : "";
  return createElement(
    "div",
    {},
    answer.stale ? createAlert(`This answer is stale.${laggingText}`) : null,
    createFigures([
      ["Rows", formatNumber(answer.row_count)],
      ["Snapshot version", String(answer.snapshot_version)],
      ["Snapshot time", formatTime(answer.snapshot_version / 1000)],
      ["Staleness", `${formatDuration(answer.staleness_ms)}, ${answer.stale ? "stale" : "fresh"}`],
      ["Wait", formatDuration(waitMs)],
      ["Plan", createElement("a", { href: `#query-plan/${answer.query_id}` }, `Query ${answer.query_id}`)],
    ]),
  );
}

/** Shows the first rows, and reads further pages only when the user asks for more. */
function createRows(answer) {
  const columns = answer.columns.map((column, index) => ({
    title: [column.name, createElement("small", {}, column.type)],
    className: NUMERIC_TYPE.test(column.type) ? "number" : "value",
    getCell: (row) => row[index] ?? createElement("i", {}, "NULL"),
  }));
  const container = createElement("div");
  let rows = answer.rows;
  let nextUrl = answer.next_url;
  let shownRowCount = 0;
  const showMoreRows = async () => {
    moreButton.disabled = true;
    try {
      while (nextUrl && rows.length < shownRowCount + ROWS_PER_STEP) {
        const page = await sendWithRetries("GET", nextUrl);
        rows = rows.concat(page.rows);
        nextUrl = page.next_url;
      }
      shownRowCount += ROWS_PER_STEP;
      container.replaceChildren(createTable(columns, rows.slice(0, shownRowCount)));
      if (shownRowCount < answer.row_count) {
        container.append(createNote(`Showing ${formatNumber(shownRowCount)} rows. `, moreButton));
      }
    } catch (error) {
      container.append(createAlert(describeError(error)));
    }
    moreButton.disabled = false;
  };
  const moreButton = createElement("button", { type: "button", click: showMoreRows }, "Show more");
  showMoreRows();
  return container;
}
