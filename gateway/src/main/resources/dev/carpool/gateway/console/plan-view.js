// Draws a window's global plan. Selecting a node narrows the picture and the tables to the paths through it.

import { createElement, createNote, createSvgElement } from "./dom.js";
import { formatBytes, formatCount, formatHubs, formatNumber } from "./format.js";
import { countQueries, createGraph, listPaths, sumBytes } from "./plan-graph.js";
import { createPlanTables } from "./plan-tables.js";

/**
 * @import { Edge, GraphNode, Path } from "./plan-graph.js"
 * @import { HistoryEntry, Plan, Slice } from "./types.js"
 * @typedef {(element: Element, paths: Path[]) => Element} ElementRegistrar
 */

/** @type {(items: Slice[]) => string} */
function formatDefinitions(items) {
  const definitions = new Set(items.map((item) => item.definition));
  if (definitions.size > 1) {
    return formatCount(definitions.size, "aggregate");
  }
  // A box shows only the start of the text, and the source and the grouping tell aggregates apart best.
  return items[0].definition.replace(/^.*? FROM (.*?)( WHERE .*?)?( GROUP BY .*)?$/s, "$1$3$2");
}

/** @type {(node: GraphNode, singleTitle: string, noun: string, plural?: string) => string} */
function formatTitle(node, singleTitle, noun, plural) {
  const count = formatCount(node.items.length, noun, plural);
  return { single: singleTitle, group: count, remainder: `The other ${count}` }[node.kind];
}

/** For each column, its heading and the three lines of a node. */
const COLUMNS = [
  {
    heading: "Transfers",
    operators: "Sites scan, filter, join and aggregate",
    describeNode: (node) => {
      const [actualBytes, estimatedBytes] = ["actual_bytes", "estimated_bytes"].map((field) =>
        sumBytes(node.items, field),
      );
      const bytes =
        actualBytes > 0
          ? formatBytes(actualBytes)
          : estimatedBytes > 0
            ? `${formatBytes(estimatedBytes)} (estimate)`
            : "retained";
      const siteLists = new Set(node.items.map((transfer) => transfer.sites));
      const sites = siteLists.size === 1 ? `sites ${node.items[0].sites}` : "various sites";
      return [
        `${formatTitle(node, `Transfer ${node.items[0].index}`, "transfer")} · ${bytes} · ${formatCount(node.queryCount, "query", "queries")}`,
        formatDefinitions(node.items),
        `${sites} → ${formatHubs(node.items.flatMap((transfer) => transfer.hubs))}`,
      ];
    },
  },
  {
    heading: "Fragments",
    operators: "Hubs join and roll up",
    describeNode: (node) => [
      formatTitle(node, `Fragment ${node.items[0].index}`, "fragment"),
      formatDefinitions(node.items),
      `on ${formatHubs(node.items.flatMap((fragment) => fragment.hubs))}`,
    ],
  },
  {
    heading: "Queries",
    operators: "One hub merges and finishes each",
    describeNode: (node) => [
      formatTitle(node, `Query ${node.items[0].query_ids[0]}`, "distinct query", "distinct queries"),
      node.queryCount > node.items.length ? `${formatNumber(node.queryCount)} with identical ones` : "",
      `on ${formatHubs(node.items.map((query) => query.merge_hub))}`,
    ],
  },
];

/**
 * One SVG unit is one row of the grid, so the edges meet the nodes without any measuring.
 * @type {(edges: Edge[], rowCount: number, totalQueryCount: number, registerElement: ElementRegistrar) => HTMLElement}
 */
function createEdgeLayer(edges, rowCount, totalQueryCount, registerElement) {
  const curves = edges.map(({ fromIndex, toIndex, paths }) => {
    const [fromY, toY] = [fromIndex + 0.5, toIndex + 0.5];
    const curve = createSvgElement("path", {
      d: `M0 ${fromY} C0.5 ${fromY} 0.5 ${toY} 1 ${toY}`,
      "stroke-width": 1 + Math.min(totalQueryCount, 24) * (countQueries(paths) / totalQueryCount),
    });
    return registerElement(curve, paths);
  });
  const layer = createSvgElement(
    "svg",
    { viewBox: `0 0 1 ${rowCount}`, preserveAspectRatio: "none", "aria-hidden": "true" },
    curves,
  );
  return createElement("div", { class: "edges" }, layer);
}

/** @type {(paths: Path[], selectPaths: (title: string, subset: Path[]) => void) => HTMLElement} */
function createPicture(paths, selectPaths) {
  const graph = createGraph(paths);
  const pathsByElement = new Map();
  const registerElement = (element, elementPaths) => {
    pathsByElement.set(element, elementPaths);
    return element;
  };
  const highlightPaths = (highlighted) => {
    const members = new Set(highlighted);
    pathsByElement.forEach((own, element) =>
      element.classList.toggle("dimmed", !own.some((path) => members.has(path))),
    );
  };
  const createNode = (node, column) => {
    const lines = column.describeNode(node);
    const attributes = {
      type: "button",
      class: node.kind,
      title: lines.join("\n"),
      click: () => node.paths.length < paths.length && selectPaths(lines[0], node.paths),
      mouseenter: () => highlightPaths(node.paths),
      mouseleave: () => highlightPaths(paths),
    };
    const button = createElement(
      "button",
      attributes,
      createElement("b", {}, lines[0]),
      createElement("code", {}, lines[1]),
      createElement("span", {}, lines[2]),
    );
    return registerElement(button, node.paths);
  };
  const rowCount = Math.max(...graph.columns.map((nodes) => nodes.length));
  return createElement(
    "div",
    { class: "plan" },
    COLUMNS.map((column) => createElement("h3", {}, column.heading, createElement("small", {}, column.operators))),
    COLUMNS.flatMap((column, index) => [
      index > 0 ? createEdgeLayer(graph.edges[index - 1], rowCount, countQueries(paths), registerElement) : null,
      createElement(
        "div",
        { class: "nodes" },
        graph.columns[index].map((node) => createNode(node, column)),
      ),
    ]),
  );
}

/**
 * Starts from the whole window, or from one of its queries if queryId is not null.
 * @type {(plan: Plan, history: Map<string, HistoryEntry>, queryId: string | null) => HTMLElement}
 */
export function createPlanView(plan, history, queryId) {
  const container = createElement("div");
  const showSelections = (selections) => {
    const { paths } = selections.at(-1);
    const createStep = ({ title }, index) =>
      createElement("button", { type: "button", click: () => showSelections(selections.slice(0, index + 1)) }, title);
    container.replaceChildren(
      createElement("p", { class: "steps" }, selections.map(createStep)),
      createPicture(paths, (title, subset) => showSelections([...selections, { title, paths: subset }])),
      createNote(
        "Select a box to see only what passes through it. A line's width shows its share of the queries. " +
          "The hubs already held a transfer marked retained. A box shows an estimate if no bytes were counted for it.",
      ),
      ...createPlanTables(paths, history),
    );
  };
  const wholeWindow = { title: "Whole window", paths: listPaths(plan) };
  const queryPaths = wholeWindow.paths.filter((path) => path.query.query_ids.includes(queryId));
  showSelections(
    queryPaths.length > 0 ? [wholeWindow, { title: `Query ${queryId}`, paths: queryPaths }] : [wholeWindow],
  );
  return container;
}
