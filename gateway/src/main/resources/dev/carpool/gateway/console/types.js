// The shapes of the API's responses, as far as the console reads them. Only annotations refer to this file.

/**
 * @typedef {{name: string, role: "ANALYST" | "OPERATOR", sites: number[] | null}} User
 * @typedef {{name: string, type: string}} SqlColumn
 * @typedef {{name: string, kind: string, columns: (SqlColumn & {identifier: string})[], primary_key: string[],
 *   owner: string | null, definition: string | null}} SqlTable
 * @typedef {(string | null)[]} Row
 * @typedef {{query_id: string, state: string, snapshot_version: number, completed_at_ms: number, staleness_ms: number,
 *   stale: boolean, lagging_sites: number[], columns: SqlColumn[], rows: Row[],
 *   row_count: number, next_url: string | null, error: {code: string, message: string} | null}} Answer
 * @typedef {{time_ms: number, query_id: string, user: string, sql: string, parameters: string | null, state: string,
 *   wait_ms: number, row_count: number | null, bytes: number | null, error_message: string | null, role?: string,
 *   application_name?: string, hub_cpu_ms: number | null, site_cpu_ms: number | null,
 *   waits: (Record<string, number> & {awaited_sites?: number[]}) | null}} HistoryEntry
 * @typedef {{key: string | null, cpu_ms: number, bytes: number, wait_ms: number, query_count: number,
 *   unanswered_count: number}} CostTotals
 * @typedef {{time_ms: number, node: string, action: string, user: string | null, address: string,
 *   detail: string}} AuditEvent
 * @typedef {{site_id: number, region: string, bandwidth_mbit: number, connected: boolean, stall_cause: string | null,
 *   unavailable_since_ms: number | null, absent_tables: string[], hubs: string[], lag_ms: number | null,
 *   bytes_sent: number, bytes_received: number, bytes_sent_per_second: number, bytes_received_per_second: number,
 *   bytes_counted_since_ms: number | null}} Site
 * @typedef {{name: string, live: boolean, connected_site_count: number, retained_slice_count: number}} Hub
 * @typedef {{leader: string | null, coordinators: {name: string, reachable: boolean}[], unavailable_reason?: string,
 *   sharing: string, active_query_count: number, backlog_ms: number, hubs: Hub[], sites: Site[]}} Status
 * @typedef {{time_ms: number, answer_count: number, link_bytes: number, estimated_shared_bytes: number,
 *   estimated_unshared_bytes: number}} SavingsSample
 * @typedef {{window_id: number, snapshot_version: number, closed_at_ms: number, query_count: number,
 *   distinct_query_count: number, fragment_count: number, cover_count: number, transfer_count: number,
 *   planning_ms: number, estimated_bytes: number, actual_bytes: number, estimated_unshared_bytes: number}} WindowSummary
 * @typedef {{index: number, definition: string, sites: string, dates: string, hubs: string[]}} Slice
 * @typedef {Slice & {query_ids: string[], estimated_bytes: number, actual_bytes: number}} Transfer
 * @typedef {Slice & {transfer_index: number}} Fragment
 * @typedef {{query_ids: string[], fragment_indexes: number[], merge_hub: string,
 *   estimated_unshared_bytes: number}} PlannedQuery
 * @typedef {{window: WindowSummary, transfers: Transfer[], fragments: Fragment[], queries: PlannedQuery[],
 *   reused_query_ids: string[]}} Plan
 */

export {};
