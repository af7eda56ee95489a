// The list of recent windows, and the page of one window.

import { sendRequest } from "./api.js";
import { createElement, createFigures, createNote, createTable } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatTime } from "./format.js";
import { createPlanView } from "./plan-view.js";

const MAX_LISTED_WINDOWS = 200;
const WINDOW_ORDERS = new Map([
  ["newest", (summary) => summary.window_id],
  ["most queries", (summary) => summary.query_count],
  ["most bytes", (summary) => summary.actual_bytes],
]);
const SUMMARY_COLUMNS = [
  ["Queries", (summary) => formatNumber(summary.query_count)],
  ["Distinct", (summary) => formatNumber(summary.distinct_query_count)],
  ["Fragments", (summary) => formatNumber(summary.fragment_count)],
  ["Transfers", (summary) => formatNumber(summary.transfer_count)],
  ["Planning", (summary) => formatDuration(summary.planning_ms)],
  ["Unshared (estimate)", (summary) => formatBytes(summary.estimated_unshared_bytes)],
  ["Planned (estimate)", (summary) => formatBytes(summary.estimated_bytes)],
  ["Transferred", (summary) => formatBytes(summary.actual_bytes)],
].map(([title, getCell]) => ({ title, getCell, className: "number" }));
const LINK_COLUMN = {
  title: "Closed at",
  getCell: (summary) => createElement("a", { href: `#windows/${summary.window_id}` }, formatTime(summary.closed_at_ms)),
};

export async function showWindows(container, signal, windowId) {
  if (windowId) {
    return showWindow(container, signal, windowId, null);
  }
  const windows = await sendRequest("GET", "/v1/windows", { signal });
  const content = createElement("div");
  const showList = () => {
    const getSortKey = WINDOW_ORDERS.get(order.value);
    const sorted = windows.toSorted((a, b) => getSortKey(b) - getSortKey(a));
    content.replaceChildren(
      sorted.length === 0
        ? createNote("The current leader has planned no window yet.")
        : createTable([LINK_COLUMN, ...SUMMARY_COLUMNS], sorted, MAX_LISTED_WINDOWS),
    );
  };
  const order = createElement(
    "select",
    { change: showList },
    [...WINDOW_ORDERS.keys()].map((name) => createElement("option", {}, name)),
  );
  container.append(
    createElement(
      "div",
      { class: "title" },
      createElement("h1", {}, "Windows"),
      createElement("label", {}, "Sort by ", order),
    ),
    createNote("A window is the queries that were planned together. Open one to see its global plan."),
    content,
  );
  showList();
}

/** Shows the window that planned a query. A query that was retried is in several; the last one answered it. */
export async function showPlanOfQuery(container, signal, queryId) {
  const windows = await sendRequest("GET", `/v1/windows?query_id=${encodeURIComponent(queryId)}`, { signal });
  if (windows.length > 0) {
    return showWindow(container, signal, windows.at(-1).window_id, queryId);
  }
  container.append(
    createNote(`No recent window planned query ${queryId}. It shared an identical query's result, or it is too old.`),
  );
}

async function showWindow(container, signal, windowId, queryId) {
  const plan = await sendRequest("GET", `/v1/windows/${encodeURIComponent(windowId)}`, { signal });
  container.append(
    createElement("h1", {}, `Window closed at ${formatTime(plan.window.closed_at_ms)}`),
    createFigures([
      ...SUMMARY_COLUMNS.map((column) => [column.title, column.getCell(plan.window)]),
      ["Snapshot version", String(plan.window.snapshot_version)],
    ]),
    plan.queries.length === 0
      ? createNote("Every query of this window shared the result of an identical, earlier query.")
      : createPlanView(plan, queryId),
  );
}
