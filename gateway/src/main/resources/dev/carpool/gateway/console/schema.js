// The list of tables, views and columns beside the SQL editor.

import { createButton, createElement } from "./dom.js";

/** @import { SqlTable } from "./types.js" */

/** @type {(table: SqlTable, isOpen: boolean, insertText: (text: string) => void) => HTMLElement} */
function createTableEntry(table, isOpen, insertText) {
  return createElement(
    "details",
    isOpen ? { open: "" } : {},
    createElement(
      "summary",
      {},
      table.name,
      createElement("small", {}, table.owner ? `${table.kind} of ${table.owner}` : table.kind),
    ),
    table.columns.map((column) =>
      createElement(
        "div",
        {},
        createButton(column.name, () => insertText(column.identifier)),
        createElement("small", {}, column.type + (table.primary_key.includes(column.name) ? ", key" : "")),
      ),
    ),
    table.definition ? createElement("pre", {}, table.definition) : null,
  );
}

/** @type {(tables: SqlTable[], insertText: (text: string) => void) => HTMLElement[]} */
export function createSchemaBrowser(tables, insertText) {
  const list = createElement("div");
  const showMatches = () => {
    const text = search.value.trim().toLowerCase();
    const isMatch = (object) => object.name.toLowerCase().includes(text);
    list.replaceChildren(
      ...tables
        .map((table) => (isMatch(table) ? table : { ...table, columns: table.columns.filter(isMatch) }))
        .filter((table) => table.columns.length > 0)
        .map((table) => createTableEntry(table, text !== "", insertText)),
    );
  };
  const label = "Find a table or column";
  const search = createElement("input", {
    type: "search",
    placeholder: label,
    "aria-label": label,
    input: showMatches,
  });
  showMatches();
  return [search, list];
}
