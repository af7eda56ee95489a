// The tables below a window's picture: its queries, transfers and fragments.

import { createButton, createElement } from "./dom.js";
import { formatBytes, formatHubs } from "./format.js";
import { QUERY_COLUMNS } from "./history.js";
import { listItems } from "./plan-graph.js";
import { SortableTable, createNumberColumn } from "./table.js";

/**
 * @import { Path } from "./plan-graph.js"
 * @import { Column } from "./table.js"
 * @import { Fragment, HistoryEntry, PlannedQuery, Slice, Transfer } from "./types.js"
 */

/** @type {Column<Slice>[]} */
const SLICE_COLUMNS = [
  {
    title: "Aggregate",
    className: "code",
    getValue: (slice) => slice.definition,
    getCell: (slice) => createElement("div", { class: "sql", tabindex: 0 }, slice.definition),
  },
  { title: "Sites", className: "wrapped", getValue: (slice) => slice.sites },
  { title: "Dates", className: "wrapped", getValue: (slice) => slice.dates },
  {
    title: "Hubs",
    className: "wrapped",
    getValue: (slice) => slice.hubs.join(", "),
    getCell: (slice) => formatHubs(slice.hubs),
  },
];

/** @type {Column<Transfer>[]} */
const TRANSFER_COLUMNS = [
  createNumberColumn("Transfer", (transfer) => transfer.index, String),
  ...SLICE_COLUMNS,
  createNumberColumn("Queries", (transfer) => transfer.query_ids.length),
  createNumberColumn("Estimate", (transfer) => transfer.estimated_bytes, formatBytes),
  createNumberColumn("Transferred", (transfer) => transfer.actual_bytes, formatBytes),
];

/** @type {Column<Fragment>[]} */
const FRAGMENT_COLUMNS = [
  createNumberColumn("Fragment", (fragment) => fragment.index, String),
  ...SLICE_COLUMNS,
  createNumberColumn("From transfer", (fragment) => fragment.transfer_index, String),
];

/** @type {Column<PlannedQuery & HistoryEntry>[]} */
const PLANNED_QUERY_COLUMNS = [
  ...QUERY_COLUMNS,
  createNumberColumn("Alone (estimate)", (query) => query.estimated_unshared_bytes, formatBytes),
  { title: "Merge hub", getValue: (query) => query.merge_hub },
];

/** @type {(paths: Path[], history: Map<string, HistoryEntry>) => HTMLElement[]} */
export function createPlanTables(paths, history) {
  const queries = listItems(paths, "query").flatMap((query) =>
    query.query_ids.map((queryId) => ({ ...query, query_id: queryId, ...history.get(queryId) })),
  );
  const tables = [
    ["Queries", PLANNED_QUERY_COLUMNS, "Transferred", "descending", queries],
    ["Transfers", TRANSFER_COLUMNS, "Transferred", "descending", listItems(paths, "transfer")],
    ["Fragments", FRAGMENT_COLUMNS, "Fragment", "ascending", listItems(paths, "fragment")],
  ].map(([label, columns, sortTitle, direction, rows]) => {
    const table = new SortableTable(label, columns, sortTitle, direction);
    table.setRows(rows);
    return table.element;
  });
  const selectTab = (selectedIndex) =>
    tables.forEach((table, index) => {
      table.hidden = index !== selectedIndex;
      tabs[index].ariaPressed = index === selectedIndex;
    });
  const tabs = tables.map((table, index) => createButton(table.ariaLabel, () => selectTab(index)));
  selectTab(0);
  return [createElement("p", { class: "toolbar tabs" }, tabs), ...tables];
}
