// The savings page: measured bytes on the site links against the planner's estimate without sharing.

import { refreshUntilAborted } from "./api.js";
import { createElement, createFigures, createNote, createSvgElement } from "./dom.js";
import { formatBytes, formatNumber, formatTime } from "./format.js";

const CHART = { width: 1100, height: 380, left: 70, right: 1090, top: 15, bottom: 350 };
const SERIES = [
  { field: "estimated_unshared_bytes", className: "estimated", label: "Without sharing (estimate)" },
  { field: "link_bytes", className: "measured", label: "On site links (measured)" },
];

/** Returns up to 6 round values from 0 to at least maxValue. */
function chooseTicks(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue / 5));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 5 * factor * magnitude >= maxValue);
  return Array.from({ length: Math.ceil(maxValue / step) + 1 }, (_, index) => index * step);
}

function createChart(samples) {
  const [first, last] = [samples[0], samples.at(-1)];
  const ticks = chooseTicks(Math.max(1000, last.link_bytes, last.estimated_unshared_bytes));
  const spanMs = Math.max(1, last.time_ms - first.time_ms);
  const getX = (timeMs) => CHART.left + ((CHART.right - CHART.left) * (timeMs - first.time_ms)) / spanMs;
  const getY = (bytes) => CHART.bottom - ((CHART.bottom - CHART.top) * bytes) / ticks.at(-1);
  const getPoints = (getBytes) => samples.map((sample) => `${getX(sample.time_ms)},${getY(getBytes(sample))}`);
  const savedArea = [
    ...getPoints((sample) => Math.max(sample.estimated_unshared_bytes, sample.link_bytes)),
    ...getPoints((sample) => sample.link_bytes).reverse(),
  ];
  return createSvgElement(
    "svg",
    { class: "chart", viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img", "aria-label": "Bytes over time" },
    ticks.flatMap((bytes) => [
      createSvgElement("line", { x1: CHART.left, x2: CHART.right, y1: getY(bytes), y2: getY(bytes) }),
      createSvgElement("text", { x: CHART.left - 8, y: getY(bytes) + 4, "text-anchor": "end" }, formatBytes(bytes)),
    ]),
    ["start", "middle", "end"].map((anchor, index) => {
      const timeMs = first.time_ms + (index * spanMs) / 2;
      return createSvgElement(
        "text",
        { x: getX(timeMs), y: CHART.bottom + 22, "text-anchor": anchor },
        formatTime(timeMs),
      );
    }),
    createSvgElement("polygon", { points: savedArea.join(" ") }),
    SERIES.map(({ field, className }) =>
      createSvgElement("polyline", { class: className, points: getPoints((sample) => sample[field]).join(" ") }),
    ),
  );
}

function createContent(samples) {
  const totals = samples.at(-1);
  const hasRatio = totals.link_bytes > 0 && totals.estimated_unshared_bytes > 0;
  return [
    createFigures([
      ["Answers", formatNumber(totals.answer_count)],
      ...SERIES.map(({ field, label }) => [label, formatBytes(totals[field])]),
      ["Saved (estimate)", formatBytes(totals.estimated_unshared_bytes - totals.link_bytes)],
      ["Ratio (estimate)", hasRatio ? `${(totals.estimated_unshared_bytes / totals.link_bytes).toFixed(1)}×` : "–"],
    ]),
    createElement(
      "p",
      { class: "legend" },
      SERIES.map(({ className, label }) => createElement("span", { class: className }, label)),
    ),
    createChart(samples),
    createNote(
      "Cumulative since the current leader took over. The measured bytes include both directions, deltas, reference " +
        "data, keepalives and TLS. The estimate is the planner's, of the transfers that each answered query would " +
        "need alone. For a measured comparison, replay one trace with sharing=none and with sharing=full.",
    ),
  ];
}

export function showSavings(container, signal) {
  const content = createElement("div");
  container.append(createElement("h1", {}, "Bytes saved"), content);
  return refreshUntilAborted(content, "/v1/savings", createContent, signal);
}
