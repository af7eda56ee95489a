// The pages of the query history and of the audit log.

import { createPlanLink } from "./answer.js";
import { isOperator, sendRequest } from "./api.js";
import { createAlert, createBadge, createElement, createErrorAlert, createNote } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatTime } from "./format.js";
import { SortableTable, createNumberColumn } from "./table.js";

/**
 * @import { Column } from "./table.js"
 * @import { AuditEvent, HistoryEntry } from "./types.js"
 */

const RECORD_LIMIT = 2000;
const TIME_COLUMN = {
  title: "Time",
  getValue: (record) => record.time_ms,
  getCell: (record) => formatTime(record.time_ms),
};
const USER_COLUMN = { title: "User", getValue: (record) => record.user };

/**
 * The columns that identify a query. The SQL shows its first lines, and all of them while it has the focus.
 * @type {Column<HistoryEntry>[]}
 */
export const QUERY_COLUMNS = [
  {
    ...createNumberColumn("Query", (entry) => Number(entry.query_id)),
    getCell: (entry) => createPlanLink(entry.query_id),
  },
  USER_COLUMN,
  {
    title: "SQL",
    className: "code",
    getValue: (entry) => entry.sql,
    getCell: (entry) =>
      createElement(
        "div",
        { class: "sql", tabindex: 0 },
        entry.sql ?? "–",
        entry.parameters ? `\n-- parameters: ${entry.parameters}` : null,
      ),
  },
  createNumberColumn("Wait", (entry) => entry.wait_ms, formatDuration),
  createNumberColumn("Transferred", (entry) => entry.bytes, formatBytes),
];

/** @type {Column<HistoryEntry>} */
const OUTCOME_COLUMN = {
  title: "Outcome",
  className: "wrapped",
  getValue: (entry) => `${entry.state} ${entry.error_message ?? ""}`,
  getCell: (entry) => [
    createBadge(entry.state === "succeeded" || entry.state === "running", entry.state),
    createElement("small", {}, entry.error_message),
    entry.state === "running"
      ? createElement("button", { type: "button", "data-query-id": entry.query_id }, "Cancel")
      : null,
  ],
};

/** @type {Column<AuditEvent>[]} */
const AUDIT_COLUMNS = [
  TIME_COLUMN,
  { title: "Action", getValue: (event) => event.action },
  USER_COLUMN,
  { title: "Address", getValue: (event) => event.address },
  { title: "Coordinator", getValue: (event) => event.node },
  { title: "Detail", className: "code", getValue: (event) => event.detail },
];

/**
 * Shows a search form and its results, and returns a function that searches again.
 * @type {<T>(container: HTMLElement, title: string, path: string, columns: Column<T>[]) => () => Promise<void>}
 */
function showRecords(container, title, path, columns) {
  const table = new SortableTable(title, columns, "Time", "descending");
  const user = createElement("input", { placeholder: "all" });
  const until = createElement("input", { type: "datetime-local", step: 1 });
  const message = createElement("div");
  const searchRecords = async () => {
    const parameters = new URLSearchParams({
      limit: RECORD_LIMIT,
      ...(user.value && { user: user.value.trim() }),
      ...(until.value && { to_ms: new Date(until.value).getTime() + 999 }),
    });
    try {
      const { records, unreachable_coordinators } = await sendRequest("GET", `${path}?${parameters}`);
      table.setRows(records);
      const extent = records.length === RECORD_LIMIT ? `The newest ${formatNumber(RECORD_LIMIT)}` : "All";
      message.replaceChildren(
        createNote(`${extent} records of the 24 hours until ${until.value.replace("T", " ") || "now"}.`),
      );
      if (unreachable_coordinators.length > 0) {
        message.append(createAlert(`Records of ${unreachable_coordinators.join(", ")} may be missing.`));
      }
    } catch (error) {
      message.replaceChildren(createErrorAlert(error));
    }
  };
  const submit = (event) => {
    event.preventDefault();
    searchRecords();
  };
  container.append(
    createElement("h1", {}, title),
    createElement(
      "form",
      { class: "toolbar", submit },
      isOperator() ? createElement("label", {}, "User ", user) : null,
      createElement("label", {}, "Until ", until),
      createElement("button", { class: "primary" }, "Search"),
    ),
    message,
    table.element,
  );
  searchRecords();
  return searchRecords;
}

/** @param {HTMLElement} container */
export function showHistory(container) {
  const columns = [
    TIME_COLUMN,
    ...QUERY_COLUMNS,
    createNumberColumn("Rows", (entry) => entry.row_count),
    OUTCOME_COLUMN,
  ];
  const searchRecords = showRecords(container, "History", "/v1/history", columns);
  container.addEventListener("click", ({ target }) => {
    if (target.dataset.queryId) {
      sendRequest("DELETE", `/v1/queries/${target.dataset.queryId}`).then(searchRecords, (error) =>
        target.after(createErrorAlert(error)),
      );
    }
  });
}

/** @param {HTMLElement} container */
export function showAudit(container) {
  showRecords(container, "Audit log", "/v1/audit", AUDIT_COLUMNS);
}
