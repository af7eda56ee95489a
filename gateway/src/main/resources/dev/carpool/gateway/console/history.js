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
  {
    ...createNumberColumn("Wait", (entry) => entry.wait_ms),
    getCell: (entry) =>
      typeof entry.wait_ms === "number"
        ? createElement(
            "a",
            { href: `#waits/${entry.query_id}/${entry.time_ms}`, title: "Show where the time went" },
            formatDuration(entry.wait_ms),
          )
        : "–",
  },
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
 * Returns a page with a search form and its results. It outlives navigation, so Back finds the same search and order.
 * @type {<T>(title: string, path: string, columns: Column<T>[]) =>
 *   {show: (container: HTMLElement) => void, searchRecords: () => Promise<void>}}
 */
function createRecordPage(title, path, columns) {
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
      const extent =
        records.length === RECORD_LIMIT
          ? `The newest ${formatNumber(RECORD_LIMIT)}`
          : records.length > 0
            ? "All"
            : "Nothing found among the";
      message.replaceChildren(
        createNote(
          `${extent} records of the 24 hours until ${until.value.replace("T", " ") || "now"}.`,
          records.length === RECORD_LIMIT ? " The filter covers only these. For older ones, set Until." : null,
        ),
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
  const show = (container) => {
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
  };
  return { show, searchRecords };
}

const historyPage = createRecordPage("History", "/v1/history", [
  TIME_COLUMN,
  ...QUERY_COLUMNS,
  createNumberColumn(
    "CPU time",
    (entry) => (entry.hub_cpu_ms === null ? null : entry.hub_cpu_ms + entry.site_cpu_ms),
    formatDuration,
  ),
  createNumberColumn("Rows", (entry) => entry.row_count),
  OUTCOME_COLUMN,
]);
const auditPage = createRecordPage("Audit log", "/v1/audit", AUDIT_COLUMNS);

/** @param {HTMLElement} container */
export function showHistory(container) {
  historyPage.show(container);
  container.addEventListener("click", ({ target }) => {
    if (target.dataset.queryId) {
      sendRequest("DELETE", `/v1/queries/${target.dataset.queryId}`).then(historyPage.searchRecords, (error) =>
        target.after(createErrorAlert(error)),
      );
    }
  });
}

/** @param {HTMLElement} container */
export function showAudit(container) {
  auditPage.show(container);
}
