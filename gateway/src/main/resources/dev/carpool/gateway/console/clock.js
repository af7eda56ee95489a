// The coordinator's clock. The computer's own may be set at any time, and its monotonic clock stops while it is suspended.

const MAX_DRIFT_MS = 1000;

/** @type {{serverMs: number, wallMs: number, monotonicMs: number} | null} */
let reference = null;

/** @type {(serverMs: number) => void} */
export function setServerTime(serverMs) {
  reference = { serverMs, wallMs: Date.now(), monotonicMs: performance.now() };
}

/** @returns {number[]} the time since setServerTime, by each of the two clocks */
function getElapsedTimesMs() {
  return [Date.now() - reference.wallMs, performance.now() - reference.monotonicMs];
}

/** @returns {boolean} */
export function isServerTimeKnown() {
  return reference !== null && Math.abs(getElapsedTimesMs().reduce((first, second) => first - second)) < MAX_DRIFT_MS;
}

/**
 * If the clocks disagree, the later one counts, so that an old answer never appears fresh.
 * @returns {number} the coordinator's Unix time, against which the API's times are compared
 */
export function getServerTimeMs() {
  return reference ? reference.serverMs + Math.max(...getElapsedTimesMs()) : Date.now();
}
