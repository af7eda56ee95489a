// Tables that hold only one page of their rows in the document, whatever the number of rows.

import { createButton, createElement, createNote, updateChildren } from "./dom.js";
import { formatNumber } from "./format.js";

/** @import { Content } from "./dom.js" */

/**
 * Rows are sorted and filtered by getValue, and shown by getCell, which defaults to it.
 * @template T
 * @typedef {{title: string, className?: string, getValue: (row: T) => string | number | null,
 *   getCell?: (row: T) => Content}} Column
 */

const PAGE_SIZE = 50;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** @type {<T>(title: string, getValue: (row: T) => number | null, format?: (value: number) => string) => Column<T>} */
export function createNumberColumn(title, getValue, format = formatNumber) {
  const getCell = (row) => (typeof getValue(row) === "number" ? format(getValue(row)) : "–");
  return { title, className: "number", getValue, getCell };
}

/** @type {<T>(columns: Column<T>[], rows: T[]) => HTMLElement[]} */
export function createRowElements(columns, rows) {
  const createCell = (column, row) =>
    createElement("td", { class: column.className ?? "" }, (column.getCell ?? column.getValue)(row) ?? "–");
  return rows.map((row) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createCell(column, row)),
    ),
  );
}

/** @type {(headings: HTMLElement[], body: HTMLElement) => HTMLElement} */
export function createTableElement(headings, body) {
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  return createElement("div", { class: "table" }, createElement("table", {}, head, body));
}

/** States which rows are shown, and moves between pages. */
export class Pager {
  #start = 0;
  #label = createElement("span");
  #buttons;
  #pageSize;

  /**
   * @param {number} pageSize
   * @param {(start: number) => unknown} showPage
   */
  constructor(pageSize, showPage) {
    this.#pageSize = pageSize;
    this.#buttons = [
      createButton("Previous", () => showPage(this.#start - pageSize)),
      createButton("Next", () => showPage(this.#start + pageSize)),
    ];
    this.element = createElement("span", { class: "pager" }, this.#label, this.#buttons);
  }

  /** @returns {number} the index of the first row that is shown */
  get start() {
    return this.#start;
  }

  /**
   * Moves to the page that begins at start, or to the last page if there is none.
   * @param {number} start
   * @param {number} rowCount
   */
  setPage(start, rowCount) {
    this.#start = Math.max(0, Math.min(start, this.#pageSize * Math.floor((rowCount - 1) / this.#pageSize)));
    const end = Math.min(rowCount, this.#start + this.#pageSize);
    this.#label.textContent =
      rowCount === 0
        ? "No rows"
        : `Rows ${formatNumber(this.#start + 1)}–${formatNumber(end)} of ${formatNumber(rowCount)}`;
    this.#buttons[0].disabled = this.#start === 0;
    this.#buttons[1].disabled = end === rowCount;
    this.#buttons.forEach((button) => (button.hidden = rowCount <= this.#pageSize));
  }
}

/**
 * A table with a filter and sortable columns. It keeps its order, filter and page when its rows change.
 * @template T
 */
export class SortableTable {
  /** @type {T[]} */
  #rows = [];
  #body = createElement("tbody");
  #pager = new Pager(PAGE_SIZE, (start) => this.#showPage(start));
  #filter = createElement("input", {
    type: "search",
    placeholder: "Filter",
    "aria-label": "Filter",
    input: () => this.#showPage(0),
  });
  #toolbar = createElement("p", { class: "toolbar" }, this.#filter, this.#pager.element);
  #emptyNote = createNote("");
  #columns;
  #headings;
  #sortColumn;
  #isDescending;

  /**
   * @param {string} label
   * @param {Column<T>[]} columns
   * @param {string} sortTitle the title of the column that is sorted at first
   * @param {"ascending" | "descending"} direction
   */
  constructor(label, columns, sortTitle, direction) {
    this.#columns = columns;
    this.#sortColumn = columns.find((column) => column.title === sortTitle);
    this.#isDescending = direction === "descending";
    this.#headings = columns.map((column) =>
      createElement(
        "th",
        { class: column.className ?? "" },
        createButton(column.title, () => this.#sortBy(column)),
      ),
    );
    this.element = createElement(
      "section",
      { "aria-label": label },
      this.#toolbar,
      createTableElement(this.#headings, this.#body),
      this.#emptyNote,
    );
    this.#showPage(0);
  }

  /** @param {T[]} rows */
  setRows(rows) {
    this.#rows = rows;
    this.#showPage(this.#pager.start);
  }

  /** @param {Column<T>} column */
  #sortBy(column) {
    this.#isDescending = column === this.#sortColumn ? !this.#isDescending : column.className === "number";
    this.#sortColumn = column;
    this.#showPage(0);
  }

  /** @returns {T[]} the rows with the filter's text in a text value, or equal to a number */
  #filterRows() {
    const text = this.#filter.value.trim().toLowerCase();
    const isMatch = (value) =>
      typeof value === "string" ? value.toLowerCase().includes(text) : String(value) === text;
    return this.#rows.filter((row) => text === "" || this.#columns.some((column) => isMatch(column.getValue(row))));
  }

  /** @param {number} start */
  #showPage(start) {
    const { getValue } = this.#sortColumn;
    const sign = this.#isDescending ? -1 : 1;
    const rows = this.#filterRows().sort((a, b) => sign * compareValues(getValue(a) ?? -1, getValue(b) ?? -1));
    this.#pager.setPage(start, rows.length);
    this.#toolbar.hidden = this.#rows.length <= 10 && this.#filter.value === "";
    this.#headings.forEach((heading, index) => {
      const direction = this.#isDescending ? "descending" : "ascending";
      heading.ariaSort = this.#columns[index] === this.#sortColumn ? direction : null;
    });
    const page = rows.slice(this.#pager.start, this.#pager.start + PAGE_SIZE);
    updateChildren(this.#body, createRowElements(this.#columns, page));
    this.#emptyNote.textContent = `The filter matches none of these ${formatNumber(this.#rows.length)} rows.`;
    this.#emptyNote.hidden = rows.length > 0 || this.#filter.value === "";
  }
}

/** @type {(left: string | number, right: string | number) => number} */
function compareValues(left, right) {
  return typeof left === "number" && typeof right === "number" ? left - right : COLLATOR.compare(left, right);
}
