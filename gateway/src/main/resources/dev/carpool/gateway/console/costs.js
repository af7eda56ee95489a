// The page that ranks users, applications, comments or recurring queries by their cost over a period.

import { sendRequest } from "./api.js";
import { getServerTimeMs } from "./clock.js";
import { createElement, createErrorAlert, createNote } from "./dom.js";
import { formatBytes, formatDuration, formatTime } from "./format.js";
import { createNumberColumn, createRowElements, createTableElement } from "./table.js";

/**
 * @import { Column } from "./table.js"
 * @import { CostTotals } from "./types.js"
 */

const HOUR_MS = 3_600_000;
const RANK_COUNT = 100;
const TIMEOUT_MS = 70_000;
const KEY_TITLES = {
  user_name: "User",
  normalized_sql: "Recurring query",
  comment: "Comment",
  application_name: "Application",
  role_name: "Role",
};
const ORDER_TITLES = { cpu_ms: "CPU time", bytes: "Transferred", wait_ms: "Total wait", query_count: "Queries" };
const HOURS_BY_PERIOD = { "1 hour": 1, "6 hours": 6, "24 hours": 24, "7 days": 168 };

/** @type {Column<CostTotals>[]} */
const TOTAL_COLUMNS = [
  createNumberColumn("CPU time", (totals) => totals.cpu_ms, formatDuration),
  createNumberColumn("Transferred", (totals) => totals.bytes, formatBytes),
  createNumberColumn("Total wait", (totals) => totals.wait_ms, formatDuration),
  createNumberColumn("Mean wait", (totals) => totals.wait_ms / totals.query_count, formatDuration),
  createNumberColumn("Queries", (totals) => totals.query_count),
  createNumberColumn("Failed or cancelled", (totals) => totals.unanswered_count),
];

/** @type {(options: [string, string][]) => HTMLElement} */
function createSelect(options) {
  return createElement(
    "select",
    {},
    options.map(([value, title]) => createElement("option", { value }, title)),
  );
}

/** @type {(keyTitle: string, ranking: CostTotals[]) => HTMLElement} */
function createRanking(keyTitle, ranking) {
  const keyColumn = {
    title: keyTitle,
    className: "code",
    getValue: (totals) => createElement("div", { class: "sql", tabindex: 0 }, totals.key ?? "(none)"),
  };
  const columns = [keyColumn, ...TOTAL_COLUMNS];
  return createTableElement(
    columns.map((column) => createElement("th", { class: column.className }, column.title)),
    createElement("tbody", {}, createRowElements(columns, ranking)),
  );
}

/** @param {HTMLElement} container */
export async function showCosts(container) {
  const key = createSelect(Object.entries(KEY_TITLES));
  const order = createSelect(Object.entries(ORDER_TITLES));
  const period = createSelect(Object.keys(HOURS_BY_PERIOD).map((title) => [title, title]));
  const until = createElement("input", { type: "datetime-local", step: 1 });
  const output = createElement("section", { "aria-label": "Ranking" });
  let requestCount = 0;
  const loadRanking = async () => {
    const requestNumber = ++requestCount;
    output.replaceChildren(createNote("Loading…"));
    const toMs = Math.round(until.value ? new Date(until.value).getTime() : getServerTimeMs()) + 999;
    const fromMs = toMs - HOURS_BY_PERIOD[period.value] * HOUR_MS;
    const parameters = { by: key.value, order: order.value, from_ms: fromMs, to_ms: toMs, limit: RANK_COUNT };
    const range = `from ${formatTime(fromMs)} to ${formatTime(toMs)}`;
    const content = await sendRequest("GET", `/v1/costs?${new URLSearchParams(parameters)}`, {
      timeoutMs: TIMEOUT_MS,
    }).then(
      (ranking) =>
        ranking.length === 0
          ? [createNote(`No query finished ${range}.`)]
          : [
              createNote(`Totals of all queries that finished ${range}, up to the first ${RANK_COUNT}.`),
              createRanking(KEY_TITLES[parameters.by], ranking),
            ],
      (error) => [createErrorAlert(error)],
    );
    if (requestNumber === requestCount) {
      output.replaceChildren(...content);
    }
  };
  container.append(
    createElement("h1", {}, "Costs"),
    createElement(
      "p",
      { class: "toolbar", change: loadRanking },
      createElement("label", {}, "Group by ", key),
      createElement("label", {}, "Rank by ", order),
      createElement("label", {}, "Period ", period),
      createElement("label", {}, "Until ", until),
    ),
    output,
  );
  // The period ends at the coordinator's time, which this request reads.
  await sendRequest("GET", "/v1/status");
  await loadRanking();
}
