// A query's answer: its age, one page of its rows, and the export of all rows.

import { isOperator, sendWithRetries } from "./api.js";
import { getServerTimeMs } from "./clock.js";
import { createAlert, createButton, createElement, createErrorAlert, createFigures } from "./dom.js";
import { formatDuration, formatNumber, formatSites, formatTime } from "./format.js";
import { Pager, createRowElements, createTableElement } from "./table.js";

/** @import { Answer, Row } from "./types.js" */

const PAGE_SIZE = 200;
const MAX_FRESH_AGE_MS = 60_000;
const NUMERIC_TYPE = /^(smallint|integer|bigint|numeric|real|double precision)$/;
/** The types whose values may start with a sign, and cannot hold a formula. */
const SIGNED_TYPE = /^(interval|jsonb?|date|timestamp.*)$/;
const FORMULA = /^(?![+-]\d+(\.\d+)?$)[=+\-@\t\r]/;

/** A download outlives its answer's display, so the query page shows this element apart from the answer. */
export const downloadFailure = createElement("div");

/**
 * Returns a query's id, as a link to its plan if the user may open that.
 * @type {(queryId: string) => HTMLElement | string}
 */
export function createPlanLink(queryId) {
  return isOperator()
    ? createElement("a", { href: `#query-plan/${queryId}`, title: "Show the plan" }, queryId)
    : queryId;
}

/** @type {(answer: Answer, waitMs: number) => HTMLElement} */
export function createAnswer(answer, waitMs) {
  const cause = answer.lagging_sites.length > 0 ? ` It was held back by ${formatSites(answer.lagging_sites)}.` : "";
  return createElement(
    "div",
    {},
    answer.stale
      ? createAlert(`This answer was already ${formatDuration(answer.staleness_ms)} old when it was computed.${cause}`)
      : null,
    createFigures([
      ["Rows", formatNumber(answer.row_count)],
      ["Age of the data", createAge(answer)],
      ["Snapshot time", formatTime(answer.snapshot_version / 1000)],
      ["Snapshot version", String(answer.snapshot_version)],
      ["Wait", formatDuration(waitMs)],
      ["Query", createPlanLink(answer.query_id)],
    ]),
    createRows(answer),
  );
}

/**
 * Returns an element that counts on for as long as the answer is in the query page.
 * @type {(answer: Answer) => HTMLElement}
 */
function createAge(answer) {
  const element = createElement("span");
  const updateAge = () => {
    const ageMs = answer.staleness_ms + Math.max(0, getServerTimeMs() - answer.completed_at_ms);
    element.textContent = `${formatDuration(ageMs)}, ${ageMs > MAX_FRESH_AGE_MS ? "stale" : "fresh"}`;
    element.className = ageMs > MAX_FRESH_AGE_MS ? "badge failed" : "badge";
  };
  const timer = setInterval(() => (element.closest("section") ? updateAge() : clearInterval(timer)), 1000);
  updateAge();
  return element;
}

/**
 * Returns a function that reads the answer's pages until it has at least rowCount rows, and returns all that it has.
 * @type {(answer: Answer) => (rowCount: number) => Promise<Row[]>}
 */
function createRowLoader(answer) {
  const rows = answer.rows;
  let nextUrl = answer.next_url;
  return async (rowCount) => {
    while (nextUrl && rows.length < rowCount) {
      const url = nextUrl;
      const page = await sendWithRetries("GET", url);
      // A concurrent call may have added this page meanwhile.
      if (url === nextUrl) {
        page.rows.forEach((row) => rows.push(row));
        nextUrl = page.next_url;
      }
    }
    return rows;
  };
}

/** @type {(answer: Answer) => HTMLElement[]} */
function createRows(answer) {
  const loadRows = createRowLoader(answer);
  const columns = answer.columns.map((column, index) => ({
    title: column.name,
    className: NUMERIC_TYPE.test(column.type) ? "number" : "value",
    getValue: (row) => row[index],
    getCell: (row) => row[index] ?? createElement("i", {}, "NULL"),
  }));
  const headings = answer.columns.map((column, index) =>
    createElement("th", { class: columns[index].className }, column.name, createElement("small", {}, column.type)),
  );
  const body = createElement("tbody");
  const failure = createElement("div");
  const showFailure = (error) => failure.replaceChildren(createErrorAlert(error));
  const showPage = async (start) => {
    const rows = await loadRows(start + PAGE_SIZE);
    failure.replaceChildren();
    pager.setPage(start, answer.row_count);
    body.replaceChildren(...createRowElements(columns, rows.slice(start, start + PAGE_SIZE)));
  };
  const pager = new Pager(PAGE_SIZE, (start) => showPage(start).catch(showFailure));
  const exportButton = createButton("Download all rows as CSV", async () => {
    exportButton.disabled = true;
    downloadFailure.replaceChildren();
    try {
      downloadCsv(answer, await loadRows(Infinity));
    } catch (error) {
      downloadFailure.append(createErrorAlert(error, `The download of query ${answer.query_id} failed. `));
    }
    exportButton.disabled = false;
  });
  showPage(0).catch(showFailure);
  return [
    createElement("p", { class: "toolbar" }, pager.element, exportButton),
    failure,
    createTableElement(headings, body),
  ];
}

/**
 * Quotes a text. An apostrophe keeps a spreadsheet from running one that looks like a formula.
 * @type {(text: string, type?: string) => string}
 */
function quoteCsvText(text, type = "text") {
  return `"${FORMULA.test(text) && !SIGNED_TYPE.test(type) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** @type {(answer: Answer, rows: Row[]) => void} */
function downloadCsv(answer, rows) {
  const isNumeric = answer.columns.map((column) => NUMERIC_TYPE.test(column.type));
  const formatValue = (value, index) =>
    value === null || isNumeric[index] ? value : quoteCsvText(value, answer.columns[index].type);
  const lines = [answer.columns.map((column) => quoteCsvText(column.name)), ...rows.map((row) => row.map(formatValue))];
  // Without a byte order mark, Excel does not read the file as UTF-8.
  const file = new Blob(["\uFEFF", ...lines.map((values) => values.join(",") + "\r\n")], { type: "text/csv" });
  const url = URL.createObjectURL(file);
  createElement("a", { href: url, download: `query-${answer.query_id}.csv` }).click();
  URL.revokeObjectURL(url);
}
