"""Sends queries and transactions, retries as the interface prescribes, and records every exchange."""

import hashlib
import itertools
import json
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import model
import queries
from api import ClusterApi
from postgres_client import run_script
from record import UNKNOWN_OUTCOME_STATUSES, Exchange, Recorder, is_pending

RETRY_DELAY_S = 0.25
MAX_ACTIVE_QUERIES = 600
WRITERS_PER_SITE = 2
UNIQUE_VIOLATION = "23505"
# Each transaction of statements inserts its row here, so that a retry after an unknown outcome cannot apply it twice.
BATCH_TABLE = "CREATE TABLE IF NOT EXISTS batches (writer text, sequence integer, PRIMARY KEY (writer, sequence))"


class Client:
    """Its methods may be called from any thread."""

    def __init__(self, api: ClusterApi, recorder: Recorder) -> None:
        self.api = api
        self.recorder = recorder
        self.ids = itertools.count(1)
        self.acknowledged_queries: list[tuple[str, model.Row]] = []
        # The text and the snapshot version of each answer.
        self.answers: list[tuple[str, int]] = []
        self.commits: list[Exchange] = []
        self._threads: list[threading.Thread] = []
        self._query_slots = {is_core: threading.Semaphore(MAX_ACTIVE_QUERIES) for is_core in (True, False)}
        self._write_slots = {site_id: threading.Semaphore(WRITERS_PER_SITE) for site_id in api.site_names}

    def start_thread(self, target: Callable[[], object]) -> None:
        def run_target() -> None:
            try:
                target()
            except Exception:  # The check reports it, so that a dead thread cannot pass for a quiet one.
                self.recorder.write_exchange(Exchange("client_error", reply=traceback.format_exc()))

        thread = threading.Thread(target=run_target, daemon=True)
        thread.start()
        self._threads.append(thread)

    def join_threads(self, deadline: float) -> None:
        for thread in self._threads:  # The iteration includes threads that are appended meanwhile.
            thread.join(max(0, deadline - time.time()))
        if active_count := sum(thread.is_alive() for thread in self._threads):
            self.recorder.write_exchange(Exchange("client_error", reply=f"Threads have not ended: {active_count=}"))

    def send_request(self, exchange: Exchange, path: str, method: str | None = None) -> Exchange:
        self.recorder.write_exchange(self.api.send_request(exchange, path, method))
        return exchange

    @contextmanager
    def suspend_writes(self, site_id: int) -> Iterator[None]:
        """Waits until the site has acknowledged every transaction, and sends it no new one inside the block."""
        for _ in range(WRITERS_PER_SITE):
            self._write_slots[site_id].acquire()
        try:
            yield
        finally:
            self._write_slots[site_id].release(WRITERS_PER_SITE)

    def commit_changes(self, site_id: int, changes: list[model.Row], min_version: int = 0) -> int:
        key = f"t{next(self.ids)}"
        body = {"idempotency_key": key, "min_version": min_version, "changes": changes}
        with self._write_slots[site_id]:
            while True:
                commit = self.send_request(Exchange("commit", self.api.site_names[site_id], key, body), "/v1/transactions")
                if commit.status == 200:
                    self.commits.append(commit)
                    return int(commit.reply["commit_version"])
                time.sleep(RETRY_DELAY_S)

    def commit_batch(self, writer: str, sequence: int, script: str, **effects: Any) -> None:
        """Repeats the statements of script, as one transaction, until they have been applied. effects are for the check."""
        script = f"{BATCH_TABLE}; INSERT INTO batches VALUES ('{writer}', {sequence}); {script}"
        while True:
            batch = Exchange("batch", self.api.choose_coordinator(), writer, {"sequence": sequence, **effects})
            self.recorder.write_exchange(run_script(self.api.postgres_urls[batch.node], script, batch))
            if batch.reply.get("error_code", UNIQUE_VIOLATION) == UNIQUE_VIOLATION:
                return
            time.sleep(RETRY_DELAY_S)

    def start_query(self, sql: str, is_core: bool = False, **options: Any) -> None:
        """Calls run_query in a new thread, unless MAX_ACTIVE_QUERIES with the same is_core are active."""
        slots = self._query_slots[is_core]

        def run_in_slot() -> None:
            try:
                self.run_query(sql, **options)
            finally:
                slots.release()

        if slots.acquire(blocking=False):
            self.start_thread(run_in_slot)

    def run_query(self, sql: str, min_version: int = 0, is_cancelled: bool = False, **fields: Any) -> str:
        """Waits for the outcome, and returns the idempotency key."""
        key = f"q{next(self.ids)}"
        body = {"sql": sql, "idempotency_key": key, "min_version": min_version, **fields}
        for attempt in itertools.count():
            submit = self.send_request(Exchange("submit", self.api.choose_coordinator(), key, body), "/v1/queries")
            if submit.status == 202:
                break
            if submit.status == 429 and attempt == 0:
                # A refused query must not exist. If it does, its key returns the answer of the wrong SQL.
                body = body | {"sql": queries.EVENT_SQL}
            elif submit.status not in (429, *UNKNOWN_OUTCOME_STATUSES):
                return key
            time.sleep(submit.retry_after_s if submit.status == 429 and submit.retry_after_s else RETRY_DELAY_S)
        query_id = submit.reply["query_id"]
        self.acknowledged_queries.append((query_id, body))
        if is_cancelled:
            self.send_request(Exchange("cancel", self.api.choose_coordinator(), key), f"/v1/queries/{query_id}", "DELETE")
        while (outcome := self._read_outcome("poll", key, query_id)) is None:
            time.sleep(RETRY_DELAY_S)
        if outcome.status == 200 and outcome.reply["state"] == "succeeded":
            self.answers.append((body["sql"], outcome.reply["snapshot_version"]))
        return key

    def read_again(self, query: tuple[str, model.Row]) -> None:
        query_id, body = query
        key = body["idempotency_key"]
        for _ in range(10):
            if self._read_outcome("reread", key, query_id):
                break
            time.sleep(RETRY_DELAY_S)
        if key.endswith(("0", "5")):
            self.send_request(Exchange("submit", self.api.choose_coordinator(), key, body), "/v1/queries")

    def _read_outcome(self, kind: str, key: str, query_id: str) -> Exchange | None:
        """Returns None if the outcome is not known yet."""
        read = self.api.read_pages(Exchange(kind, self.api.choose_coordinator(), key), query_id)
        if read.status == 200:
            read.reply["rows_digest"] = hashlib.sha256(json.dumps(read.reply.get("rows")).encode()).hexdigest()
            if kind == "reread":
                read.reply.pop("rows", None)
        self.recorder.write_exchange(read)
        return None if is_pending(read) else read
