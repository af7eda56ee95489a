"""A record, indexed for the rules."""

import bisect
import math
import re
from collections import defaultdict
from dataclasses import dataclass, replace

import model
import roles
import saved_tables
from client import UNIQUE_VIOLATION
from oracle import Scope
from record import ACTIVE_STATES, Exchange

CLOCK_TOLERANCE_MS = 50


@dataclass(frozen=True)
class Violation:
    rule: str
    exchange: Exchange
    evidence: str = ""


@dataclass(frozen=True)
class Answer:
    """A succeeded query. submit_time precedes its first submission. Its rows must be those of one of its scopes."""

    request: model.Row
    submit_time: float
    read: Exchange
    scopes: tuple[Scope, ...]

    @property
    def sql(self) -> str:
        return str(self.request["sql"])

    @property
    def version(self) -> int:
        return int(self.read.reply["snapshot_version"])

    @property
    def excluded_site_ids(self) -> tuple[int, ...]:
        return tuple(self.read.reply.get("excluded_sites") or ())

    def find_read_sites(self) -> set[int]:
        """Returns the sites that the query reads whatever the data."""
        site_ids = {0} if any(table in self.sql for table in model.REFERENCE_TABLES) else set()
        if any(table in self.sql for table in model.SITE_TABLES) and not re.search(r"x\.(zone|tier) [=<>]", self.sql):
            selected_ids = find_selected_sites(self.sql) or set(model.SITE_IDS)
            site_ids |= selected_ids.intersection(*(scope.site_ids for scope in self.scopes))
        return site_ids


class BatchSequence:
    """The transactions of one writer, which starts each after the previous one has been applied."""

    def __init__(self, attempts: list[Exchange]) -> None:
        self.attempts: dict[int, list[Exchange]] = defaultdict(list)
        for attempt in attempts:
            self.attempts[attempt.body["sequence"]].append(attempt)
        self.effects = [each[0].body for each in self.attempts.values()]
        self._start_times = [each[0].start for each in self.attempts.values()]
        self._commit_times = [each[-1].end if is_applied(each[-1]) else math.inf for each in self.attempts.values()]

    def find_sequences(self, start_time: float, end_time: float) -> range:
        """Returns the sequence numbers that can have been the latest at some time of an interval."""
        return range(max(0, bisect.bisect(self._commit_times, start_time) - 1), bisect.bisect(self._start_times, end_time))


class History:
    def __init__(self, record: list[Exchange]) -> None:
        self.by_kind: dict[str, list[Exchange]] = defaultdict(list)
        for exchange in record:
            self.by_kind[exchange.kind].append(exchange)
        self.begin = self.by_kind["begin"][0]
        self.end_time = max(exchange.end for exchange in record)
        self.commits = index_first([commit for commit in self.by_kind["commit"] if commit.status == 200])
        self.ordered_commits = sorted(self.commits.values(), key=get_commit_version)
        self.acknowledgements = index_first([submit for submit in self.by_kind["submit"] if submit.status == 202])
        self.reads = [read for read in record if read.kind in ("cancel", "poll", "reread")]
        self.outcomes = index_first([read for read in self.by_kind["poll"] if is_finished(read)])
        self.batches = {
            writer: BatchSequence([batch for batch in self.by_kind["batch"] if batch.key == writer])
            for writer in (*saved_tables.ALL_WRITERS, saved_tables.EXTRACT_WRITER, roles.WRITER)
        }
        first_submits = index_first(self.by_kind["submit"])
        # For each text and version, the submission time of the first query that was answered with them.
        self._first_submit_times: dict[tuple[str, int], float] = {}
        self.answers = [
            self._create_answer(self.acknowledgements[key].body, first_submits[key].start, read)
            for key, read in self.outcomes.items()
            if read.reply["state"] == "succeeded"
        ]
        self.postgres_answers: list[Answer] = []
        for read in self.by_kind["postgres"] + self.by_kind["role_query"]:
            if "rows" in read.reply:
                answers = self.postgres_answers if "accepts_stale" in read.body else self.answers
                answers.append(self._create_answer(read.body, read.start, read))

    def find_rights(self, start_time: float, end_time: float) -> list[roles.Rights]:
        changes = self.batches[roles.WRITER]
        return [roles.Rights(**changes.effects[index]["rights"]) for index in changes.find_sequences(start_time, end_time)]

    def find_faults(self, start_time: float, end_time: float) -> list[Exchange]:
        """Returns the faults that overlap an interval. Each ends when all nodes are healthy."""
        end_times = [*(recovery.end for recovery in self.by_kind["recovery"]), math.inf]
        return [
            replace(fault, end=recovery_time)
            for fault, recovery_time in zip(self.by_kind["fault"], end_times)
            if fault.start < end_time and start_time < recovery_time
        ]

    def measure_fault_free_time(self, start_time: float, end_time: float) -> float:
        """Returns the seconds of an interval that no fault overlaps."""
        total_s = 0.0
        for fault in sorted(self.find_faults(start_time, end_time), key=lambda fault: fault.start):
            total_s += max(0, fault.start - start_time)
            start_time = max(start_time, fault.end)
        return total_s + max(0, end_time - start_time)

    def has_node_fault(self, node: str, start_time: float, end_time: float) -> bool:
        """A fault without a node affects all."""
        return any(not fault.node or node in fault.node.split() for fault in self.find_faults(start_time, end_time))

    def find_markers(self, kind: str, start_time: float, end_time: float) -> list[Exchange]:
        """Returns the markers of one kind that the faults which overlap an interval have written until end_time."""
        first_time = min((fault.start for fault in self.find_faults(start_time, end_time)), default=math.inf)
        return [marker for marker in self.by_kind[kind] if first_time <= marker.start < end_time]

    def has_site_reboot(self, start_time: float, end_time: float) -> bool:
        """Only a power loss stands for a reboot: a site that is merely restarted keeps its ages."""
        return any(loss.node.startswith("site-") for loss in self.find_markers("power_loss", start_time, end_time))

    def find_site_changes(self, start_time: float, end_time: float) -> list[Exchange]:
        """Returns the additions and removals of the added site that can have taken effect in an interval."""
        return self.find_markers("site_change", start_time, end_time)

    def has_site_removal(self, version_time: float, end_time: float) -> bool:
        """Returns whether the added site can have been a member at version_time, and can have been removed by end_time."""
        changes, later_changes = self.by_kind["site_change"], self.find_site_changes(version_time, end_time)
        return any(
            addition.start < version_time and removal in later_changes for addition, removal in zip(changes[::2], changes[1::2])
        )

    def find_memberships(self, start_time: float, end_time: float) -> list[set[int]]:
        """Returns the sets of sites that the cluster can have had in an interval."""
        without_added, with_added = set(model.SITE_IDS), {*model.SITE_IDS, model.ADDED_SITE_ID}
        if self.find_site_changes(start_time, end_time):
            return [without_added, with_added]
        return [with_added if sum(change.start < end_time for change in self.by_kind["site_change"]) % 2 else without_added]

    def _create_answer(self, request: model.Row, submit_time: float, read: Exchange) -> Answer:
        answer = Answer(request, submit_time, read, ())
        version_time = answer.version / 1e6
        first_submit_time = self._first_submit_times.setdefault((answer.sql, answer.version), submit_time)
        if "as_of_version" not in request:
            start_time, end_time = submit_time, read.end
        elif self.begin.body["has_shared_clock"]:
            start_time, end_time = version_time - CLOCK_TOLERANCE_MS / 1000, version_time + CLOCK_TOLERANCE_MS / 1000
        else:
            start_time, end_time = first_submit_time, read.end
        site_sets = self.find_memberships(min(start_time, version_time), end_time)
        if read.kind == "role_query":
            granted_sets = [rights.find_sites(answer.sql) for rights in self.find_rights(submit_time, read.end)]
            site_sets = [granted & members for granted in granted_sets if granted is not None for members in site_sets]
        writer = saved_tables.find_writer(answer.sql)
        scopes = [
            Scope(tuple(sorted(site_ids.difference(answer.excluded_site_ids))), answer.excluded_site_ids, sequence)
            for site_ids in site_sets
            for sequence in (self.batches[writer].find_sequences(start_time, end_time) if writer else [0])
        ]
        return replace(answer, scopes=tuple(dict.fromkeys(scopes)))


def find_selected_sites(sql: str) -> set[int]:
    """Returns the sites to which a condition restricts the table calls, or an empty set without such a condition."""
    selections = re.findall(r"c\.exchange_id (?:= |IN \()(\d+(?:, \d+)*)", sql)
    return {int(text) for selection in selections for text in selection.split(", ")}


def can_read_site(sql: str, site_id: int) -> bool:
    if site_id == 0:
        return any(table in sql for table in model.REFERENCE_TABLES)
    scan_count = sum(sql.count(table) for table in model.SITE_TABLES)
    return scan_count > 1 or (scan_count == 1 and site_id in (find_selected_sites(sql) or {site_id}))


def index_first(exchanges: list[Exchange]) -> dict[str, Exchange]:
    first_exchanges: dict[str, Exchange] = {}
    for exchange in exchanges:
        first_exchanges.setdefault(exchange.key, exchange)
    return first_exchanges


def get_commit_version(commit: Exchange) -> int:
    return int(commit.reply["commit_version"])


def is_finished(read: Exchange) -> bool:
    return read.status == 200 and read.reply["state"] not in ACTIVE_STATES


def is_applied(batch: Exchange) -> bool:
    """A duplicate key shows that an earlier attempt was applied."""
    return bool(batch.reply.get("error_code", UNIQUE_VIOLATION) == UNIQUE_VIOLATION)
