"""Sends queries and transactions, retries as the interface prescribes, and records every exchange."""

import hashlib
import itertools
import json
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from functools import partial

import fast_paths
import model
import queries
from api import ClusterApi
from changes import SiteChanges, create_reference_changes, create_upsert
from postgres_client import run_psql
from record import ACTIVE_STATES, UNKNOWN_OUTCOME_STATUSES, Exchange, Recorder

RETRY_DELAY_S = 0.25
DRAIN_TIMEOUT_S = 300
MAX_ACTIVE_QUERIES = 600
WRITERS_PER_SITE = 2


@dataclass(frozen=True)
class LoadOptions:
    seed: int
    seconds: float
    scale: int
    queries_per_second: float
    query_mix: str
    uses_psql: bool
    has_shared_clock: bool


class Load:
    """One run against a cluster that holds exactly the model's initial rows."""

    def __init__(self, api: ClusterApi, recorder: Recorder, options: LoadOptions) -> None:
        self._api = api
        self._recorder = recorder
        self._options = options
        self._ids = itertools.count(1)
        self._threads: list[threading.Thread] = []
        self._query_slots = threading.Semaphore(MAX_ACTIVE_QUERIES)
        self._write_slots = {site_id: threading.Semaphore(WRITERS_PER_SITE) for site_id in api.site_names}
        self._acknowledged_queries: list[tuple[str, model.Row]] = []
        self._commits: list[Exchange] = []
        self._site_changes = {
            site_id: SiteChanges(site_id, rows)
            for site_id, table, rows in model.create_initial_rows(options.scale)
            if table == "calls"
        }
        self._end_time = time.time() + options.seconds

    def run(self) -> None:
        """Sends the load, waits for its outcomes, reads every table, and then reads every answer again."""
        self._recorder.write_exchange(Exchange("begin", body=asdict(self._options)))
        steps: list[tuple[float, Callable[[random.Random], None]]] = [
            *((0.3, partial(self._write_calls, site_id)) for site_id in model.SITE_IDS),
            (3, self._write_reference),
            (1, self._write_handover),
            (0.5, self._repeat_transaction),
            (2 / self._options.queries_per_second, self._start_query),
            (15, self._start_burst),
            (10, lambda _: self._sample_nodes()),
            (2, self._send_invalid_requests),
            (2, self._start_failing_queries),
        ]
        if self._options.uses_psql:
            steps.append((1, self._start_postgres_query))
        for index, (interval_s, step) in enumerate(steps):
            generator = random.Random(f"{self._options.seed}/{index}")
            self._start_thread(partial(self._repeat_step, interval_s, step, generator))
        self._join_threads(self._end_time + DRAIN_TIMEOUT_S)
        last_version = max(commit.reply["commit_version"] for commit in self._commits)
        for sql in queries.TABLE_DUMPS:
            self._start_thread(partial(self._run_query, sql, last_version))
        self._join_threads(time.time() + DRAIN_TIMEOUT_S)
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self._read_again, list(self._acknowledged_queries)))
        self._sample_nodes()
        self._recorder.write_exchange(Exchange("end"))

    @contextmanager
    def suspend_writes(self, site_id: int) -> Iterator[None]:
        """Waits until the site has acknowledged every transaction, and sends it no new one inside the block."""
        for _ in range(WRITERS_PER_SITE):
            self._write_slots[site_id].acquire()
        try:
            yield
        finally:
            self._write_slots[site_id].release(WRITERS_PER_SITE)

    def _start_thread(self, target: Callable[[], None]) -> None:
        def run_target() -> None:
            try:
                target()
            except Exception:  # The check reports it, so that a dead thread cannot pass for a quiet one.
                self._recorder.write_exchange(Exchange("client_error", reply=traceback.format_exc()))

        thread = threading.Thread(target=run_target, daemon=True)
        thread.start()
        self._threads.append(thread)

    def _join_threads(self, deadline: float) -> None:
        for thread in self._threads:  # The iteration includes threads that are appended meanwhile.
            thread.join(max(0, deadline - time.time()))

    def _repeat_step(self, interval_s: float, step: Callable[[random.Random], None], generator: random.Random) -> None:
        while time.time() < self._end_time:
            step(generator)
            time.sleep(interval_s)

    def _send(self, exchange: Exchange, path: str, method: str | None = None) -> Exchange:
        self._recorder.write_exchange(self._api.send_request(exchange, path, method))
        return exchange

    def _commit_changes(self, site_id: int, changes: list[model.Row], min_version: int = 0) -> int:
        key = f"t{next(self._ids)}"
        body = {"idempotency_key": key, "min_version": min_version, "changes": changes}
        with self._write_slots[site_id]:
            while True:
                commit = self._send(Exchange("commit", self._api.site_names[site_id], key, body), "/v1/transactions")
                if commit.status == 200:
                    self._commits.append(commit)
                    return int(commit.reply["commit_version"])
                time.sleep(RETRY_DELAY_S)

    def _create_event(self, site_id: int, kind: str, handover_id: int | None = None) -> model.Row:
        return create_upsert("events", model.create_event(site_id, next(self._ids), kind, handover_id))

    def _write_calls(self, site_id: int, generator: random.Random) -> None:
        """Each transaction appends an event, so that its loss shows even if later ones overwrite its other rows."""
        is_late = time.time() > self._end_time - self._options.seconds * 0.4
        changes = self._site_changes[site_id].create_changes(generator, is_late and site_id == 1)
        self._commit_changes(site_id, [self._create_event(site_id, "commit"), *changes])

    def _write_reference(self, generator: random.Random) -> None:
        self._commit_changes(0, create_reference_changes(generator))

    def _write_handover(self, generator: random.Random) -> None:
        """Commits at one site, then at another with min_version, and sometimes reads that write."""
        origin, target = generator.sample(model.SITE_IDS, 2)
        handover_id = next(self._ids)
        version = self._commit_changes(origin, [self._create_event(origin, "sent", handover_id)])
        version = self._commit_changes(target, [self._create_event(target, "received", handover_id)], version)
        if generator.random() < 0.25:
            self._start_query(generator, version)

    def _repeat_transaction(self, generator: random.Random) -> None:
        if self._commits:
            commit = generator.choice(self._commits[-1000:])
            self._send(Exchange("commit", commit.node, commit.key, commit.body), "/v1/transactions")

    def _send_invalid_requests(self, generator: random.Random) -> None:
        """Each transaction starts with a valid event, which makes later answers wrong if it is applied."""
        if not self._commits or not self._acknowledged_queries:
            return
        commit = generator.choice(self._commits[-1000:])
        if commit.node != self._api.site_names[0]:
            event = self._create_event(commit.body["changes"][0]["row"]["exchange_id"], "rejected")
            invalid_change = create_upsert("events", event["row"] | {"event_id": -1, "units": "1.5"})
            bodies = {
                "invalid_commit": {"changes": [event, invalid_change]},
                "conflicting_commit": commit.body | {"changes": [event]},
            }
            for kind, body in bodies.items():
                self._send(Exchange(kind, commit.node, body=body), "/v1/transactions")
        body = generator.choice(self._acknowledged_queries)[1] | {"sql": "SELECT 1"}
        self._send(Exchange("conflicting_submit", self._api.choose_coordinator(), body=body), "/v1/queries")

    def _start_failing_queries(self, generator: random.Random) -> None:
        """Starts a query that must fail, and one that may time out at any stage."""
        sql = queries.create_query(generator, self._options.query_mix)
        self._start_thread(partial(self._run_query, queries.FAILING_SQL, 0))
        self._start_thread(partial(self._run_query, sql, 0, timeout_ms=generator.randint(1, 300)))

    def _start_postgres_query(self, generator: random.Random) -> None:
        body = {"sql": queries.create_query(generator, self._options.query_mix), "accepts_stale": generator.random() < 0.5}
        exchange = Exchange("postgres", self._api.choose_coordinator(), f"p{next(self._ids)}", body)
        self._start_thread(partial(self._run_postgres_query, exchange))

    def _run_postgres_query(self, exchange: Exchange) -> None:
        """The PostgreSQL protocol reports no completion time, so it is read over HTTP."""
        reply = run_psql(self._api.postgres_urls[exchange.node], exchange).reply
        while self._options.has_shared_clock and "rows" in reply and not reply.get("completed_at_ms"):
            read = Exchange("poll", self._api.choose_coordinator())
            self._api.send_request(read, f"/v1/queries/{reply['query_id']}?wait_ms=4000")
            if read.status == 200:
                reply["completed_at_ms"] = read.reply.get("completed_at_ms")
            elif read.status in UNKNOWN_OUTCOME_STATUSES:
                time.sleep(RETRY_DELAY_S)
            else:
                raise RuntimeError(f"Cannot read query_id={reply['query_id']}: status={read.status}, reply={read.reply}")
        self._recorder.write_exchange(exchange)

    def _start_burst(self, generator: random.Random) -> None:
        for _ in range(round(self._options.queries_per_second * 7.5)):
            self._start_query(generator)

    def _start_query(self, generator: random.Random, min_version: int = 0) -> None:
        sql = queries.create_query(generator, self._options.query_mix)
        if generator.random() < 0.06:
            sql = fast_paths.EXPLAIN_PREFIX + sql
        is_cancelled = generator.random() < 0.02

        def run_in_slot() -> None:
            try:
                self._run_query(sql, min_version, is_cancelled)
            finally:
                self._query_slots.release()

        if self._query_slots.acquire(blocking=False):
            self._start_thread(run_in_slot)

    def _run_query(self, sql: str, min_version: int, is_cancelled: bool = False, **fields: int) -> None:
        key = f"q{next(self._ids)}"
        body = {"sql": sql, "idempotency_key": key, "min_version": min_version, **fields}
        for attempt in itertools.count():
            submit = self._send(Exchange("submit", self._api.choose_coordinator(), key, body), "/v1/queries")
            if submit.status == 202:
                break
            if submit.status == 429 and attempt == 0:
                # A refused query must not exist. If it does, its key returns the answer of the wrong SQL.
                body = body | {"sql": queries.EVENT_SQL}
            elif submit.status not in (429, *UNKNOWN_OUTCOME_STATUSES):
                return
            time.sleep(submit.retry_after_s if submit.status == 429 and submit.retry_after_s else RETRY_DELAY_S)
        query_id = submit.reply["query_id"]
        self._acknowledged_queries.append((query_id, body))
        if is_cancelled:
            self._send(Exchange("cancel", self._api.choose_coordinator(), key), f"/v1/queries/{query_id}", "DELETE")
        while not self._read_outcome("poll", key, query_id):
            time.sleep(RETRY_DELAY_S)

    def _read_outcome(self, kind: str, key: str, query_id: str) -> bool:
        """Reads all pages, each from any coordinator. Returns False if the outcome is not known yet."""
        read = Exchange(kind, self._api.choose_coordinator(), key)
        page = self._api.send_request(read, f"/v1/queries/{query_id}?wait_ms=4000")
        while page.status == 200 and page.reply.get("next_url"):
            page = self._api.send_request(Exchange(kind, self._api.choose_coordinator(), key), page.reply["next_url"])
            if page.status == 200:
                read.reply["rows"] += page.reply["rows"]
                read.reply["page_count"] = read.reply.get("page_count", 1) + 1
            else:
                read = page
        if read.status == 200:
            read.reply["rows_digest"] = hashlib.sha256(json.dumps(read.reply.get("rows")).encode()).hexdigest()
            if kind == "reread":
                read.reply.pop("rows", None)
        self._recorder.write_exchange(read)
        if read.status == 200:
            return read.reply["state"] not in ACTIVE_STATES
        return read.status not in UNKNOWN_OUTCOME_STATUSES

    def _read_again(self, query: tuple[str, model.Row]) -> None:
        query_id, body = query
        key = body["idempotency_key"]
        for _ in range(10):
            if self._read_outcome("reread", key, query_id):
                break
            time.sleep(RETRY_DELAY_S)
        if key.endswith(("0", "5")):
            self._send(Exchange("submit", self._api.choose_coordinator(), key, body), "/v1/queries")

    def _sample_nodes(self) -> None:
        for name, role in self._api.roles.items():
            metrics = self._api.send_request(Exchange("metrics", name), "/metrics")
            if metrics.status == 200:
                metrics.reply = fast_paths.parse_metrics(metrics.reply)
                self._recorder.write_exchange(metrics)
                if role == "site":
                    self._sample_ledger(name)
        self._send(Exchange("status", self._api.choose_coordinator()), "/v1/status")

    def _sample_ledger(self, name: str) -> None:
        """Records the total, the sums of both lists, and the total again."""
        sample = Exchange("ledger", name, status=200, reply=[])
        for path in ("", "/transfers", "/queries", ""):
            read = self._api.send_request(Exchange("ledger", name), "/v1/bytes" + path)
            if read.status != 200:
                return
            total = sum(entry["bytes_sent"] for entry in read.reply) if path else read.reply["transfer_bytes_sent"]
            sample.reply.append(total)
        self._recorder.write_exchange(sample)
