// Element construction. A string child always becomes a text node, so no value is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

/** An attribute whose value is a function is a listener for the event of that name. Null children are omitted. */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

export function createAlert(message) {
  return createElement("p", { class: "alert", role: "alert" }, message);
}

/** Shows [label, value] pairs side by side. */
export function createFigures(pairs) {
  return createElement(
    "dl",
    { class: "figures" },
    pairs.map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

/** Each column is {title, getCell(row), className?}. At most maxRowCount rows are shown. */
export function createTable(columns, rows, maxRowCount = Infinity) {
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement(tag, { class: column.className ?? "" }, getContent(column))),
    );
  const bodyRows = rows.slice(0, maxRowCount).map((row) => createRow("td", (column) => column.getCell(row)));
  return createElement(
    "div",
    { class: "table" },
    createElement(
      "table",
      {},
      createElement(
        "thead",
        {},
        createRow("th", (column) => column.title),
      ),
      createElement("tbody", {}, bodyRows),
    ),
    rows.length > maxRowCount ? createNote(`Showing ${maxRowCount} of ${rows.length}.`) : null,
  );
}
