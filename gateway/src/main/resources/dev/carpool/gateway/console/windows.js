// The list of recent windows, and the page of one window.

import { isOperator, sendRequest } from "./api.js";
import { createElement, createFigures, createNote } from "./dom.js";
import { formatBytes, formatDuration, formatTime } from "./format.js";
import { createPlanView } from "./plan-view.js";
import { showLivePage } from "./refresh.js";
import { SortableTable, createNumberColumn } from "./table.js";
import { findHistoryEntry } from "./waits.js";

/**
 * @import { Column } from "./table.js"
 * @import { HistoryEntry, Plan, WindowSummary } from "./types.js"
 */

const MAX_HISTORY_LIMIT = 10_000;
const DAY_MS = 86_400_000;

/** @type {Column<WindowSummary>[]} */
const SUMMARY_COLUMNS = [
  createNumberColumn("Queries", (summary) => summary.query_count),
  createNumberColumn("Distinct", (summary) => summary.distinct_query_count),
  createNumberColumn("Fragments", (summary) => summary.fragment_count),
  createNumberColumn("Transfers", (summary) => summary.cover_count),
  createNumberColumn("Over site links", (summary) => summary.transfer_count),
  createNumberColumn("Planning", (summary) => summary.planning_ms, formatDuration),
  createNumberColumn("Unshared (estimate)", (summary) => summary.estimated_unshared_bytes, formatBytes),
  createNumberColumn("Planned (estimate)", (summary) => summary.estimated_bytes, formatBytes),
  createNumberColumn("Transferred", (summary) => summary.actual_bytes, formatBytes),
];

/** @type {Column<WindowSummary>} */
const TIME_COLUMN = {
  title: "Closed at",
  getValue: (summary) => summary.closed_at_ms,
  getCell: ({ window_id, closed_at_ms }) =>
    isOperator()
      ? createElement("a", { href: `#windows/${window_id}` }, formatTime(closed_at_ms))
      : formatTime(closed_at_ms),
};

/** @type {(container: HTMLElement, signal: AbortSignal, windowId?: string) => Promise<void>} */
export function showWindows(container, signal, windowId) {
  if (windowId) {
    return showWindow(container, windowId, null);
  }
  const table = new SortableTable("Windows", [TIME_COLUMN, ...SUMMARY_COLUMNS], "Closed at", "descending");
  const note = createNote(
    "A window is the queries that the current leader planned together.",
    isOperator() ? " Open one to see its global plan." : null,
  );
  const update = (windows) => table.setRows(windows);
  return showLivePage(
    container,
    { title: "Windows", path: "/v1/windows", children: [note, table.element], update },
    signal,
  );
}

/**
 * Shows the window that planned a query. A query that was retried is in several; the last one answered it.
 * @type {(container: HTMLElement, signal: AbortSignal, queryId: string) => Promise<void>}
 */
export async function showPlanOfQuery(container, signal, queryId) {
  const windows = await sendRequest("GET", `/v1/windows?query_id=${encodeURIComponent(queryId)}`);
  if (windows.length > 0 && !signal.aborted) {
    return showWindow(container, windows.at(-1).window_id, queryId);
  }
  container.append(
    createNote(
      `Query ${queryId} has no plan to show. ${await explainMissingPlan(queryId)} `,
      createElement("a", { href: `#waits/${queryId}` }, "Show where its time went"),
    ),
  );
}

/** @type {(queryId: string) => Promise<string>} */
async function explainMissingPlan(queryId) {
  const [entry, status, windows] = await Promise.all([
    findHistoryEntry(queryId),
    sendRequest("GET", "/v1/status"),
    sendRequest("GET", "/v1/windows"),
  ]);
  if (entry && entry.time_ms < status.leader_since_ms) {
    return `Only the leader holds plans, and ${status.leader} has led since ${formatTime(status.leader_since_ms)}, after that query.`;
  }
  if (!entry || (windows.length > 0 && entry.time_ms < windows[0].closed_at_ms)) {
    return "It is older than the windows that the leader keeps.";
  }
  return entry.state === "succeeded" ? "It shared an identical query's result." : "No window has planned it.";
}

/**
 * Returns the history of a window's queries by id. No request covers more ids than it can return.
 * @type {(plan: Plan) => Promise<Map<string, HistoryEntry>>}
 */
async function loadHistory(plan) {
  const queryIds = plan.queries.flatMap((query) => query.query_ids).map(Number);
  const entries = new Map();
  for (const ids of Map.groupBy(queryIds, (id) => Math.floor(id / MAX_HISTORY_LIMIT)).values()) {
    const parameters = new URLSearchParams({
      min_query_id: Math.min(...ids),
      max_query_id: Math.max(...ids),
      from_ms: plan.window.closed_at_ms - 60_000,
      to_ms: plan.window.closed_at_ms + DAY_MS,
      limit: MAX_HISTORY_LIMIT,
    });
    const { records } = await sendRequest("GET", `/v1/history?${parameters}`);
    records.forEach((entry) => entries.set(entry.query_id, entry));
  }
  return entries;
}

/** @type {(container: HTMLElement, windowId: string | number, queryId: string | null) => Promise<void>} */
async function showWindow(container, windowId, queryId) {
  container.append(createNote("Loading…"));
  const plan = await sendRequest("GET", `/v1/windows/${encodeURIComponent(windowId)}`).finally(() =>
    container.replaceChildren(),
  );
  container.append(
    createElement("h1", {}, `Window closed at ${formatTime(plan.window.closed_at_ms)}`),
    createFigures([
      ...SUMMARY_COLUMNS.map((column) => [column.title, column.getCell(plan.window)]),
      ["Snapshot version", String(plan.window.snapshot_version)],
    ]),
  );
  if (plan.queries.length > 0 && plan.reused_query_ids.length > 0) {
    plan.queries.push({
      query_ids: plan.reused_query_ids,
      fragment_indexes: [],
      merge_hub: "an earlier window",
      estimated_unshared_bytes: 0,
    });
  }
  container.append(
    plan.queries.length === 0
      ? createNote("Every query of this window shared the result of an identical, earlier query.")
      : createPlanView(plan, await loadHistory(plan), queryId),
  );
}
