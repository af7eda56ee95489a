// The page of one query of the history: where its time went, and what it cost.

import { createPlanLink } from "./answer.js";
import { sendRequest } from "./api.js";
import { createElement, createFigures, createNote } from "./dom.js";
import { formatBytes, formatDuration, formatSites, formatTime } from "./format.js";

/** @import { HistoryEntry } from "./types.js" */

const OTHER = "other_ms";

/** @type {Record<string, {title: string, explain: (entry: HistoryEntry) => string}>} */
const PHASES = {
  queue_ms: { title: "Queue", explain: () => "waiting for its turn behind other queries" },
  planning_ms: { title: "Planning", explain: () => "being compiled and planned" },
  transfer_ms: {
    title: "Scans and transfers",
    explain: (entry) => `waiting for sites to scan and send data, of which its share was ${formatBytes(entry.bytes)}`,
  },
  execution_ms: {
    title: "Execution",
    explain: (entry) =>
      `running, with ${formatDuration(entry.hub_cpu_ms)} of CPU time at hubs and ${formatDuration(entry.site_cpu_ms)} at sites`,
  },
  site_wait_ms: {
    title: "Unavailable sites",
    explain: (entry) => `waiting for the unavailable ${formatSites(entry.waits.awaited_sites ?? [])}`,
  },
  retry_ms: { title: "Retries", explain: () => "waiting to run again after failed attempts" },
  [OTHER]: { title: "Other", explain: () => "in the query log, or under an earlier leader" },
};

/**
 * Returns a query's record, or undefined. timeMs is that of its outcome, or any time at which it was running.
 * @type {(queryId: string, timeMs?: number) => Promise<HistoryEntry | undefined>}
 */
export async function findHistoryEntry(queryId, timeMs) {
  const parameters = new URLSearchParams({
    min_query_id: queryId,
    max_query_id: queryId,
    limit: 1,
    ...(timeMs && { from_ms: timeMs - 60_000, to_ms: timeMs + 86_400_000 }),
  });
  return (await sendRequest("GET", `/v1/history?${parameters}`)).records[0];
}

/** @type {(entry: HistoryEntry) => HTMLElement[]} */
function createWaits(entry) {
  const durations = Object.keys(PHASES).map((name) => [name, entry.waits[name] ?? 0]);
  durations.at(-1)[1] = Math.max(0, entry.wait_ms - durations.reduce((sum, [, durationMs]) => sum + durationMs, 0));
  const [longestName, longestMs] = durations.toSorted((left, right) => right[1] - left[1])[0];
  return [
    createElement(
      "p",
      { role: "status" },
      `It spent ${formatDuration(longestMs)} of ${formatDuration(entry.wait_ms)} ${PHASES[longestName].explain(entry)}.`,
    ),
    createFigures(durations.map(([name, durationMs]) => [PHASES[name].title, formatDuration(durationMs)])),
  ];
}

/** @type {(container: HTMLElement, signal: AbortSignal, queryId: string, timeMs?: string) => Promise<void>} */
export async function showWaits(container, signal, queryId, timeMs) {
  container.append(createElement("h1", {}, `Query ${queryId}`));
  const entry = await findHistoryEntry(queryId, Number(timeMs));
  if (!entry) {
    container.append(createNote("The history has no such query."));
    return;
  }
  const formatKnown = (value, format) => (typeof value === "number" ? format(value) : "–");
  container.append(
    createFigures([
      ["Plan", createPlanLink(queryId)],
      ["Outcome", `${entry.state}, ${formatTime(entry.time_ms)}`],
      ["User", entry.role ? `${entry.user} as ${entry.role}` : entry.user],
      ["Application", entry.application_name ?? "–"],
      ["Wait", formatDuration(entry.wait_ms)],
      ["CPU time at hubs", formatKnown(entry.hub_cpu_ms, formatDuration)],
      ["CPU time at sites", formatKnown(entry.site_cpu_ms, formatDuration)],
      ["Transferred", formatKnown(entry.bytes, formatBytes)],
    ]),
    createElement("h2", {}, "Where the time went"),
    ...(entry.waits ? createWaits(entry) : [createNote("No leader has reported the waits of this query.")]),
    createElement("pre", {}, entry.sql),
    createNote(entry.error_message),
  );
}
