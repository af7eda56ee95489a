// The sites page: the leader's view of every site and hub, and the coordinators.

import { ApiError } from "./api.js";
import { getServerTimeMs } from "./clock.js";
import { createBadge, createElement, createFigures, createNote, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatTime } from "./format.js";
import { showLivePage } from "./refresh.js";
import { SortableTable, createNumberColumn } from "./table.js";

/**
 * @import { Column } from "./table.js"
 * @import { Hub, Site, Status } from "./types.js"
 */

const BYTES_PER_MEGABIT = 125_000;

/**
 * Returns the fraction of the configured bandwidth that the busier direction uses.
 * @type {(site: Site) => number}
 */
function getUtilization(site) {
  const bytesPerSecond = Math.max(site.bytes_sent_per_second, site.bytes_received_per_second);
  return bytesPerSecond / (site.bandwidth_mbit * BYTES_PER_MEGABIT);
}

/** @type {(site: Site) => "connected" | "disconnected" | "stalled"} */
function getState(site) {
  return site.stall_cause ? "stalled" : site.connected ? "connected" : "disconnected";
}

/** @type {(site: Site) => HTMLElement[]} */
function createState(site) {
  const sinceMs = site.unavailable_since_ms;
  const notes = [
    sinceMs && `since ${formatTime(sinceMs)} (${formatDuration(getServerTimeMs() - sinceMs)})`,
    site.stall_cause,
    site.absent_tables.length > 0 && `Absent tables: ${site.absent_tables.join(", ")}`,
  ];
  return [
    createBadge(getState(site) === "connected", getState(site)),
    ...notes.filter(Boolean).map((note) => createElement("small", {}, note)),
  ];
}

/** @type {Column<Site>[]} */
const SITE_COLUMNS = [
  createNumberColumn("Site", (site) => site.site_id, String),
  { title: "Region", getValue: (site) => site.region },
  { title: "State", className: "wrapped", getValue: getState, getCell: createState },
  { title: "Hubs", getValue: (site) => site.hubs.join(", ") },
  createNumberColumn("Lag", (site) => site.lag_ms, formatDuration),
  {
    ...createNumberColumn("Link use", getUtilization),
    getCell: (site) => [
      `${(100 * getUtilization(site)).toFixed(1)}% of ${Math.round(site.bandwidth_mbit)} Mbit/s `,
      createElement("meter", { value: getUtilization(site) }),
    ],
  },
  createNumberColumn(
    "Sending",
    (site) => site.bytes_sent_per_second,
    (rate) => `${formatBytes(rate)}/s`,
  ),
  createNumberColumn("Sent", (site) => site.bytes_sent, formatBytes),
  createNumberColumn("Received", (site) => site.bytes_received, formatBytes),
  createNumberColumn("Counted since", (site) => site.bytes_counted_since_ms, formatTime),
];

/** @type {Column<Hub>[]} */
const HUB_COLUMNS = [
  { title: "Hub", getValue: (hub) => hub.name },
  {
    title: "State",
    getValue: (hub) => Number(hub.live),
    getCell: (hub) => createBadge(hub.live, hub.live ? "live" : "unreachable"),
  },
  createNumberColumn("Connected sites", (hub) => hub.connected_site_count),
  createNumberColumn("Retained slices", (hub) => hub.retained_slice_count),
];

/** @type {(status: Status) => HTMLElement[]} */
function createCoordinatorBadges(status) {
  return status.coordinators.map(({ name, reachable }) =>
    createBadge(reachable, `${name}: ${!reachable ? "unreachable" : name === status.leader ? "leader" : "follower"}`),
  );
}

/** @type {(status: Status) => HTMLElement} */
function createSummary(status) {
  return createFigures([
    [
      "Connected sites",
      `${status.sites.filter((site) => getState(site) === "connected").length} of ${status.sites.length}`,
    ],
    ["Live hubs", `${status.hubs.filter((hub) => hub.live).length} of ${status.hubs.length}`],
    ["Sharing", status.sharing],
    ["Active queries", formatNumber(status.active_query_count)],
    ["Backlog (estimate)", formatDuration(status.backlog_ms)],
  ]);
}

/** @type {(container: HTMLElement, signal: AbortSignal) => Promise<void>} */
export function showSites(container, signal) {
  const summary = createElement("div");
  const coordinators = createElement("section", { class: "toolbar", "aria-label": "Coordinators" });
  const sites = new SortableTable("Sites", SITE_COLUMNS, "State", "descending");
  const hubs = new SortableTable("Hubs", HUB_COLUMNS, "Hub", "ascending");
  const note = createNote(
    "Lag is the time since the site last confirmed a version, so it also grows while nothing reads the site. " +
      "Bytes are counted at the hubs' sockets since they started.",
  );
  const update = (status) => {
    updateChildren(coordinators, createCoordinatorBadges(status));
    if (status.unavailable_reason) {
      throw new ApiError(503, { code: "57P03", message: status.unavailable_reason });
    }
    updateChildren(summary, [createSummary(status)]);
    sites.setRows(status.sites);
    hubs.setRows(status.hubs);
  };
  const children = [summary, coordinators, sites.element, note, createElement("h2", {}, "Hubs"), hubs.element];
  return showLivePage(container, { title: "Sites", path: "/v1/status", children, update }, signal);
}
