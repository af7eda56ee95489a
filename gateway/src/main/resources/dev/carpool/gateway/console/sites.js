// The sites page: the leader's view of every hub and site.

import { refreshUntilAborted } from "./api.js";
import { createAlert, createElement, createFigures, createNote, createTable } from "./dom.js";
import { formatBytes, formatDuration, formatNumber } from "./format.js";

const BYTES_PER_MEGABIT = 125_000;

/** Returns the fraction of the configured bandwidth that the busier direction uses. */
function getUtilization(site) {
  const bytesPerSecond = Math.max(site.bytes_sent_per_second, site.bytes_received_per_second);
  return bytesPerSecond / (site.bandwidth_mbit * BYTES_PER_MEGABIT);
}

const SITE_ORDERS = new Map([
  ["site", (site) => site.site_id],
  ["lag", (site) => -(site.lag_ms ?? 0)],
  ["link use", (site) => -getUtilization(site)],
  ["bytes sent", (site) => -site.bytes_sent],
]);

function createBadge(isHealthy, text) {
  return createElement("span", { class: isHealthy ? "badge" : "badge failed" }, text);
}

const SITE_COLUMNS = [
  { title: "Site", className: "number", getCell: (site) => site.site_id },
  { title: "Region", getCell: (site) => site.region },
  { title: "State", getCell: (site) => createBadge(site.connected, site.connected ? "connected" : "disconnected") },
  { title: "Hubs", getCell: (site) => site.hubs.join(", ") },
  { title: "Lag", className: "number", getCell: (site) => (site.lag_ms === null ? "–" : formatDuration(site.lag_ms)) },
  {
    title: "Link use",
    getCell: (site) => [
      createElement("meter", { value: getUtilization(site) }),
      ` ${(100 * getUtilization(site)).toFixed(1)}% of ${Math.round(site.bandwidth_mbit)} Mbit/s`,
    ],
  },
  { title: "Sending", className: "number", getCell: (site) => `${formatBytes(site.bytes_sent_per_second)}/s` },
  { title: "Sent", className: "number", getCell: (site) => formatBytes(site.bytes_sent) },
  { title: "Received", className: "number", getCell: (site) => formatBytes(site.bytes_received) },
];

const HUB_COLUMNS = [
  { title: "Hub", getCell: (hub) => hub.name },
  { title: "State", getCell: (hub) => createBadge(hub.live, hub.live ? "live" : "unreachable") },
  { title: "Connected sites", className: "number", getCell: (hub) => formatNumber(hub.connected_site_count) },
  { title: "Retained slices", className: "number", getCell: (hub) => formatNumber(hub.retained_slice_count) },
];

function createContent(status, getSortKey) {
  if (status.unavailable_reason) {
    return [createAlert(status.unavailable_reason)];
  }
  const sites = status.sites.toSorted((a, b) => a.connected - b.connected || getSortKey(a) - getSortKey(b));
  return [
    createFigures([
      ["Leader", status.leader],
      ["Sharing", status.sharing],
      ["Connected sites", `${sites.filter((site) => site.connected).length} of ${sites.length}`],
      ["Active queries", formatNumber(status.active_query_count)],
      ["Backlog (estimate)", formatDuration(status.backlog_ms)],
    ]),
    createTable(SITE_COLUMNS, sites),
    createNote(
      "Disconnected sites come first. Lag is the time since the site last confirmed a version; only queries ask for " +
        "that, so it also grows while nothing reads the site. Bytes are counted at the hubs' sockets since they started.",
    ),
    createElement("h2", {}, "Hubs"),
    createTable(HUB_COLUMNS, status.hubs),
  ];
}

export function showSites(container, signal) {
  const content = createElement("div");
  let latestStatus = null;
  const createSorted = (status) => createContent((latestStatus = status), SITE_ORDERS.get(order.value));
  const order = createElement(
    "select",
    { change: () => latestStatus && content.replaceChildren(...createSorted(latestStatus)) },
    [...SITE_ORDERS.keys()].map((name) => createElement("option", {}, name)),
  );
  container.append(
    createElement(
      "div",
      { class: "title" },
      createElement("h1", {}, "Sites"),
      createElement("label", {}, "Sort by ", order),
    ),
    content,
  );
  return refreshUntilAborted(content, "/v1/status", createSorted, signal);
}
