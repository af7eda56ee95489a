"""The mix of queries, transactions and samples of one run."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial

import dashboards
import fast_paths
import model
import queries
import saved_tables
from changes import SiteChanges, create_reference_changes, create_upsert
from client import RETRY_DELAY_S, Client
from postgres_client import run_psql
from record import UNKNOWN_OUTCOME_STATUSES, Exchange
from roles import RoleLoad

DRAIN_TIMEOUT_S = 300

# An interval in seconds, and the action to repeat.
Step = tuple[float, Callable[[random.Random], None]]


@dataclass(frozen=True)
class LoadOptions:
    seed: int
    seconds: float
    scale: int
    queries_per_second: float
    query_mix: str
    uses_psql: bool
    has_shared_clock: bool
    max_wait_s: float
    allows_refusals: bool
    required_paths: list[str]


class Load:
    """One run against a cluster that holds exactly the model's initial rows."""

    def __init__(self, client: Client, options: LoadOptions) -> None:
        self._client = client
        self._api = client.api
        self._options = options
        self._site_changes = {
            site_id: SiteChanges(site_id, rows)
            for site_id, table, rows in model.create_initial_rows(options.scale)
            if table == "calls"
        }
        self._end_time = time.time() + options.seconds
        # Earlier releases have no exclusion of sites, saved tables or roles, so those steps wait for this event.
        self.has_current_release = threading.Event()

    def run(self) -> None:
        """Sends the load, waits for its outcomes, reads every table, and then reads every answer again."""
        self._client.recorder.write_exchange(Exchange("begin", body=asdict(self._options)))
        steps: list[Step] = [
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
        # These add to the core load above, with their own seeds and query slots, and so never displace it.
        additional_steps: list[Step] = [
            (1.5, self._start_dashboard),
            (8 / self._options.queries_per_second, self._start_excluding_query),
            (15, self._start_excluding_burst),
        ]
        dumps = list(queries.TABLE_DUMPS)
        if self._options.uses_psql:
            steps.append((1, self._start_postgres_query))
            additional_steps.append((4, partial(self._start_postgres_query, is_excluding=True)))
            self._client.start_thread(self._start_team_steps)
            dumps += saved_tables.TABLE_DUMPS
        self._start_steps("", steps)
        self._start_steps("additional", additional_steps)
        self._client.join_threads(self._end_time + DRAIN_TIMEOUT_S)
        last_version = max(commit.reply["commit_version"] for commit in self._client.commits)
        for sql in dumps:
            self._client.start_thread(partial(self._client.run_query, sql, last_version))
        self._client.join_threads(time.time() + DRAIN_TIMEOUT_S)
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self._client.read_again, list(self._client.acknowledged_queries)))
        self._sample_nodes()
        self._client.recorder.write_exchange(Exchange("end"))

    def _start_team_steps(self) -> None:
        self.has_current_release.wait()
        tables = saved_tables.SavedTableLoad(self._client)
        roles = RoleLoad(self._client, self._options.query_mix)
        self._start_steps(
            "team",
            [
                *((2, partial(tables.write_targets, writer)) for writer in saved_tables.WRITERS),
                (5, tables.save_extract),
                (0.5, tables.start_query),
                (1, self._repeat_answer),
                (3, roles.change_rights),
                (0.4, roles.start_query),
                (0.2, roles.read_again),
                (2, tables.write_quotas),
                (0.7, tables.start_swapped_query),
                *([(0.7, tables.start_past_query)] if self._options.has_shared_clock else []),
            ],
        )

    def _start_steps(self, seed_prefix: str, steps: list[Step]) -> None:
        for index, (interval_s, step) in enumerate(steps):
            generator = random.Random(f"{seed_prefix}{self._options.seed}/{index}")
            self._client.start_thread(partial(self._repeat_step, interval_s, step, generator))

    def _repeat_step(self, interval_s: float, step: Callable[[random.Random], None], generator: random.Random) -> None:
        while time.time() < self._end_time:
            step(generator)
            time.sleep(interval_s)

    def _create_event(self, site_id: int, kind: str, handover_id: int | None = None) -> model.Row:
        return create_upsert("events", model.create_event(site_id, next(self._client.ids), kind, handover_id))

    def _write_calls(self, site_id: int, generator: random.Random) -> None:
        """Each transaction appends an event, so that its loss shows even if later ones overwrite its other rows."""
        is_late = time.time() > self._end_time - self._options.seconds * 0.4
        changes = self._site_changes[site_id].create_changes(generator, is_late and site_id == 1)
        self._client.commit_changes(site_id, [self._create_event(site_id, "commit"), *changes])

    def _write_reference(self, generator: random.Random) -> None:
        self._client.commit_changes(0, create_reference_changes(generator))

    def _write_handover(self, generator: random.Random) -> None:
        """Commits at one site, then at another with min_version, and sometimes reads that write."""
        origin, target = generator.sample(model.SITE_IDS, 2)
        handover_id = next(self._client.ids)
        version = self._client.commit_changes(origin, [self._create_event(origin, "sent", handover_id)])
        version = self._client.commit_changes(target, [self._create_event(target, "received", handover_id)], version)
        if generator.random() < 0.25:
            self._start_query(generator, version)

    def _repeat_transaction(self, generator: random.Random) -> None:
        if self._client.commits:
            commit = generator.choice(self._client.commits[-1000:])
            self._client.send_request(Exchange("commit", commit.node, commit.key, commit.body), "/v1/transactions")

    def _send_invalid_requests(self, generator: random.Random) -> None:
        """Each transaction starts with a valid event, which makes later answers wrong if it is applied."""
        if not self._client.commits or not self._client.acknowledged_queries:
            return
        commit = generator.choice(self._client.commits[-1000:])
        if commit.node != self._api.site_names[0]:
            event = self._create_event(commit.body["changes"][0]["row"]["exchange_id"], "rejected")
            invalid_change = create_upsert("events", event["row"] | {"event_id": -1, "units": "1.5"})
            bodies = {
                "invalid_commit": {"changes": [event, invalid_change]},
                "conflicting_commit": commit.body | {"changes": [event]},
            }
            for kind, body in bodies.items():
                self._client.send_request(Exchange(kind, commit.node, body=body), "/v1/transactions")
        body = generator.choice(self._client.acknowledged_queries)[1] | {"sql": "SELECT 1"}
        self._client.send_request(Exchange("conflicting_submit", self._api.choose_coordinator(), body=body), "/v1/queries")

    def _start_failing_queries(self, generator: random.Random) -> None:
        """Starts a query that must fail, and one that may time out at any stage."""
        sql = queries.create_query(generator, self._options.query_mix)
        self._client.start_thread(partial(self._client.run_query, queries.FAILING_SQL))
        self._client.start_thread(partial(self._client.run_query, sql, timeout_ms=generator.randint(1, 300)))

    def _start_postgres_query(self, generator: random.Random, is_excluding: bool = False) -> None:
        body = {"sql": queries.create_query(generator, self._options.query_mix), "accepts_stale": generator.random() < 0.5}
        body |= self._get_exclusion() if is_excluding else {}
        exchange = Exchange("postgres", self._api.choose_coordinator(), f"p{next(self._client.ids)}", body)
        self._client.start_thread(partial(self._run_postgres_query, exchange))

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
        self._client.recorder.write_exchange(exchange)

    def _start_burst(self, generator: random.Random) -> None:
        for _ in range(round(self._options.queries_per_second * 7.5)):
            self._start_query(generator)

    def _start_query(self, generator: random.Random, min_version: int = 0, **fields: str) -> None:
        sql = queries.create_query(generator, self._options.query_mix)
        if generator.random() < 0.06:
            sql = fast_paths.EXPLAIN_PREFIX + sql
        self._client.start_query(sql, not fields, min_version=min_version, is_cancelled=generator.random() < 0.02, **fields)

    def _start_excluding_burst(self, generator: random.Random) -> None:
        for _ in range(round(self._options.queries_per_second * 2)):
            self._start_excluding_query(generator)

    def _start_excluding_query(self, generator: random.Random) -> None:
        if fields := self._get_exclusion():
            self._start_query(generator, **fields)

    def _start_dashboard(self, generator: random.Random) -> None:
        """A third of the pages must have the latest commit, so that an aggregate cannot be a version behind."""
        fields = queries.draw_exclusion(generator) if self.has_current_release.is_set() else {}
        if generator.random() < 0.3 and self._client.commits:
            fields["min_version"] = self._client.commits[-1].reply["commit_version"]
        panels = dashboards.draw_page(generator)
        for sql in (*panels, *([queries.EXCLUSION_SQL] if "unavailable_sites" in fields else [])):
            self._client.start_query(sql, **fields)

    def _repeat_answer(self, generator: random.Random) -> None:
        """Runs an earlier query at its version, with all sites."""
        if self._client.answers:
            sql, version = generator.choice(self._client.answers[-generator.choice((50, 500, 0)) :])
            self._client.start_query(sql, as_of_version=version)

    def _get_exclusion(self) -> model.Row:
        return {"unavailable_sites": "exclude"} if self.has_current_release.is_set() else {}

    def _sample_nodes(self) -> None:
        for name, role in self._api.roles.items():
            metrics = self._api.send_request(Exchange("metrics", name), "/metrics")
            if metrics.status == 200:
                metrics.reply = fast_paths.parse_metrics(metrics.reply)
                self._client.recorder.write_exchange(metrics)
                if role == "site":
                    self._sample_ledger(name)
        self._client.send_request(Exchange("status", self._api.choose_coordinator()), "/v1/status")

    def _sample_ledger(self, name: str) -> None:
        """Records the total, the sums of both lists, and the total again."""
        sample = Exchange("ledger", name, status=200, reply=[])
        for path in ("", "/transfers", "/queries", ""):
            read = self._api.send_request(Exchange("ledger", name), "/v1/bytes" + path)
            if read.status != 200:
                return
            total = sum(entry["bytes_sent"] for entry in read.reply) if path else read.reply["transfer_bytes_sent"]
            sample.reply.append(total)
        self._client.recorder.write_exchange(sample)
