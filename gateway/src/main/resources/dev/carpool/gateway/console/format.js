const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

export function formatCount(count, singular, plural = singular + "s") {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.max(0, Math.floor(Math.log10(Math.abs(byteCount) / 0.9995) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) {
    return `${Math.round(milliseconds)} ms`;
  }
  return milliseconds < 120_000 ? `${(milliseconds / 1000).toFixed(1)} s` : `${Math.round(milliseconds / 60_000)} min`;
}

/** Formats a Unix time in the browser's time zone, as yyyy-mm-dd hh:mm:ss. */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleString("sv-SE");
}

/** Lists a few distinct hub names, or counts many. */
export function formatHubs(hubs) {
  const names = [...new Set(hubs)].sort();
  return names.length > 3 ? formatCount(names.length, "hub") : names.join(", ");
}
