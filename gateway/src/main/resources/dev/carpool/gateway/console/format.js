const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const MAX_LISTED_SITES = 10;

/** @type {(value: number) => string} */
export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

/** @type {(count: number, singular: string, plural?: string) => string} */
export function formatCount(count, singular, plural = singular + "s") {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

/** @type {(byteCount: number) => string} */
export function formatBytes(byteCount) {
  const exponent = Math.max(0, Math.floor(Math.log10(Math.abs(byteCount) / 0.9995) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

/** @type {(milliseconds: number) => string} */
export function formatDuration(milliseconds) {
  const units = [
    ["days", 86_400_000],
    ["h", 3_600_000],
    ["min", 60_000],
  ];
  const [unit, unitMs] = units.find(([, lengthMs]) => milliseconds >= 2 * lengthMs) ?? ["s", 1000];
  return milliseconds < 1000
    ? `${Math.max(0, Math.round(milliseconds))} ms`
    : `${(milliseconds / unitMs).toFixed(unit === "s" ? 1 : 0)} ${unit}`;
}

/**
 * Formats a Unix time in the browser's time zone, as yyyy-mm-dd hh:mm:ss.
 * @type {(timeMs: number) => string}
 */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleString("sv-SE");
}

/**
 * Lists a few distinct hub names, or counts many.
 * @type {(hubs: string[]) => string}
 */
export function formatHubs(hubs) {
  const names = [...new Set(hubs)].sort();
  return names.length > 3 ? formatCount(names.length, "hub") : names.join(", ");
}

/**
 * Names sites in a form that cannot be read as a count: "site #3", or "sites #3 and #7".
 * @type {(siteIds: number[]) => string}
 */
export function formatSites(siteIds) {
  const names = siteIds.slice(0, MAX_LISTED_SITES).map((siteId) => `#${siteId}`);
  const rest = siteIds.length > names.length ? [formatCount(siteIds.length - names.length, "other")] : [];
  return `${siteIds.length === 1 ? "site" : "sites"} ${new Intl.ListFormat("en").format([...names, ...rest])}`;
}
