// Reduces a window's plan to three columns of at most MAX_NODE_COUNT nodes each, whatever its size.

/** @import { Fragment, Plan, PlannedQuery, Transfer } from "./types.js" */

/**
 * A path is one way in which data reaches a query. A query that reads no site has one, without a transfer or fragment.
 * @typedef {{transfer: Transfer | null, fragment: Fragment | null, query: PlannedQuery}} Path
 * @typedef {{items: any[], paths: Path[], kind: "single" | "group" | "remainder", queryCount: number}} GraphNode
 * @typedef {{fromIndex: number, toIndex: number, paths: Path[]}} Edge
 * @typedef {(a: GraphNode, b: GraphNode) => number} NodeOrder
 */

const MAX_NODE_COUNT = 10;

/** @type {(plan: Plan) => Path[]} */
export function listPaths(plan) {
  return plan.queries.flatMap((query) =>
    query.fragment_indexes.length === 0
      ? [{ transfer: null, fragment: null, query }]
      : query.fragment_indexes.map((index) => {
          const fragment = plan.fragments[index];
          return { transfer: plan.transfers[fragment.transfer_index], fragment, query };
        }),
  );
}

/**
 * Returns the distinct transfers, fragments or queries of some paths.
 * @type {<F extends keyof Path>(paths: Path[], field: F) => Path[F][]}
 */
export function listItems(paths, field) {
  return [...new Set(paths.map((path) => path[field]))].filter((item) => item !== null);
}

/** @type {(paths: Path[]) => number} */
export function countQueries(paths) {
  return listItems(paths, "query").reduce((count, query) => count + query.query_ids.length, 0);
}

/** @type {(transfers: Transfer[], field: "actual_bytes" | "estimated_bytes") => number} */
export function sumBytes(transfers, field) {
  return transfers.reduce((total, transfer) => total + transfer[field], 0);
}

/**
 * Gives each item its own node if they fit; otherwise groups them by getGroupKey(path), if that divides them.
 * @type {(paths: Path[], field: keyof Path, getGroupKey: (path: Path) => unknown, order: NodeOrder) => GraphNode[]}
 */
function createColumn(allPaths, field, getGroupKey, compareNodes) {
  const paths = allPaths.filter((path) => path[field] !== null);
  const createNode = (nodePaths, kind) => {
    const items = listItems(nodePaths, field);
    return { paths: nodePaths, items, kind: items.length === 1 ? "single" : kind, queryCount: countQueries(nodePaths) };
  };
  const byItem = Map.groupBy(paths, (path) => path[field]);
  const byGroup = Map.groupBy(paths, getGroupKey);
  const groups = byItem.size > MAX_NODE_COUNT && byGroup.size > 1 ? byGroup : byItem;
  const nodes = [...groups.values()].map((groupPaths) => createNode(groupPaths, "group")).sort(compareNodes);
  if (nodes.length > MAX_NODE_COUNT) {
    const remainingPaths = nodes.splice(MAX_NODE_COUNT - 1).flatMap((node) => node.paths);
    nodes.push(createNode(remainingPaths, "remainder"));
  }
  return nodes;
}

/** @type {(nodes: GraphNode[]) => Map<Path, number>} */
function indexPaths(nodes) {
  return new Map(nodes.flatMap((node, index) => node.paths.map((path) => [path, index])));
}

/**
 * Returns an edge for each pair of nodes that a path joins.
 * @type {(fromNodes: GraphNode[], toNodes: GraphNode[]) => Edge[]}
 */
function createEdges(fromNodes, toNodes) {
  const toIndexes = indexPaths(toNodes);
  return fromNodes.flatMap((node, fromIndex) =>
    [...Map.groupBy(node.paths, (path) => toIndexes.get(path))].map(([toIndex, paths]) => ({
      fromIndex,
      toIndex,
      paths,
    })),
  );
}

/**
 * Orders nodes as their inputs are ordered, which avoids most crossing edges, and then by their query count.
 * @type {(inputIndexes: Map<Path, number>) => NodeOrder}
 */
function compareByInput(inputIndexes) {
  const getPosition = (node) =>
    node.paths.reduce((min, path) => Math.min(min, inputIndexes.get(path) ?? min), MAX_NODE_COUNT);
  return (a, b) => getPosition(a) - getPosition(b) || b.queryCount - a.queryCount;
}

/** @type {(paths: Path[]) => {columns: GraphNode[][], edges: Edge[][]}} */
export function createGraph(paths) {
  const getBytes = (node) => sumBytes(node.items, "actual_bytes") || sumBytes(node.items, "estimated_bytes");
  const transfers = createColumn(
    paths,
    "transfer",
    (path) => path.transfer.definition,
    (a, b) => getBytes(b) - getBytes(a) || b.queryCount - a.queryCount,
  );
  const transferIndexes = indexPaths(transfers);
  const fragments = createColumn(
    paths,
    "fragment",
    (path) => (transfers.length > 1 ? transferIndexes.get(path) : path.fragment.definition),
    compareByInput(transferIndexes),
  );
  const queries = createColumn(paths, "query", (path) => path.query.merge_hub, compareByInput(indexPaths(fragments)));
  return {
    columns: [transfers, fragments, queries],
    edges: [createEdges(transfers, fragments), createEdges(fragments, queries)],
  };
}
