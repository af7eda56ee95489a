// The savings page: the planner's estimates with and without sharing, beside the measured bytes on the site links.

import { createElement, createFigures, createNote, createSvgElement, updateChildren } from "./dom.js";
import { formatBytes, formatNumber, formatTime } from "./format.js";
import { showLivePage } from "./refresh.js";

/** @import { SavingsSample } from "./types.js" */

const CHART = { width: 1100, height: 380, left: 70, right: 1090, top: 15, bottom: 350 };
const SERIES = [
  { field: "estimated_unshared_bytes", className: "estimated", label: "Without sharing (estimate)" },
  { field: "estimated_shared_bytes", className: "planned", label: "With sharing (estimate)" },
  { field: "link_bytes", className: "measured", label: "All traffic on site links (measured)" },
];

/**
 * Returns up to 6 round values from 0 to at least maxValue.
 * @type {(maxValue: number) => number[]}
 */
function chooseTicks(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue / 5));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 5 * factor * magnitude >= maxValue);
  return Array.from({ length: Math.ceil(maxValue / step) + 1 }, (_, index) => index * step);
}

/** @type {(samples: SavingsSample[]) => SVGElement} */
function createChart(samples) {
  const [first, last] = [samples[0], samples.at(-1)];
  const ticks = chooseTicks(Math.max(1000, ...SERIES.map(({ field }) => last[field])));
  const spanMs = Math.max(1, last.time_ms - first.time_ms);
  const getX = (timeMs) => CHART.left + ((CHART.right - CHART.left) * (timeMs - first.time_ms)) / spanMs;
  const getY = (bytes) => CHART.bottom - ((CHART.bottom - CHART.top) * bytes) / ticks.at(-1);
  const getPoints = (getBytes) => samples.map((sample) => `${getX(sample.time_ms)},${getY(getBytes(sample))}`);
  const savedArea = [
    ...getPoints((sample) => Math.max(sample.estimated_unshared_bytes, sample.estimated_shared_bytes)),
    ...getPoints((sample) => sample.estimated_shared_bytes).reverse(),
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

/** @type {(samples: SavingsSample[]) => Element[]} */
function createContent(samples) {
  const totals = samples.at(-1);
  const savedBytes = totals.estimated_unshared_bytes - totals.estimated_shared_bytes;
  const savedPercent = Math.floor((100 * savedBytes) / totals.estimated_unshared_bytes);
  return [
    createFigures([
      ["Answers", formatNumber(totals.answer_count)],
      ["Saved (estimate)", savedBytes > 0 ? `${formatBytes(savedBytes)}, ${savedPercent}%` : "nothing yet"],
      ...SERIES.map(({ field, label }) => [label, formatBytes(totals[field])]),
    ]),
    createElement(
      "p",
      { class: "legend" },
      SERIES.map(({ className, label }) => createElement("span", { class: className }, label)),
    ),
    createChart(samples),
    createNote(
      "Cumulative since the current leader took over. The saving is the difference of the planner's two estimates: " +
        "the transfers that each answered query would need alone, and those that it planned. The measured traffic " +
        "also has deltas, reference data, keepalives and TLS, in both directions. For a measured comparison, replay " +
        "one trace with sharing=none and with sharing=full.",
    ),
  ];
}

/** @type {(container: HTMLElement, signal: AbortSignal) => Promise<void>} */
export function showSavings(container, signal) {
  const content = createElement("div");
  const update = (samples) => updateChildren(content, createContent(samples));
  return showLivePage(container, { title: "Bytes saved", path: "/v1/savings", children: [content], update }, signal);
}
