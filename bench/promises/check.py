"""Checks a record against each promise. docs/promise-check.md lists them."""

import bisect
import itertools
import json
import math
import re
from collections import Counter
from collections.abc import Iterator

import model
import saved_tables
from availability_rules import STALE_AGE_MS, check_refusals, check_stale_answers, check_waits, is_site_offline, list_waits
from client import UNIQUE_VIOLATION
from fast_paths import check_fast_paths
from faults import LONG_OUTAGE_S
from history import CLOCK_TOLERANCE_MS, Answer, History, Violation, can_read_site, get_commit_version, index_first, is_applied, is_finished
from queries import FAILING_SQL
from record import REJECTION_STATUSES, RETRYABLE_CODES, STALE_CODE, UNKNOWN_COMMIT_CODE, UNKNOWN_OUTCOME_STATUSES, Exchange
from row_rules import check_rows

DIVISION_BY_ZERO = "22012"
# A query that times out while it waits for a site fails with the second code.
TIMEOUT_CODES = ("57014", "08006")
CANCELLATION_CODE = "57014"
CONFLICT_CODE = "40001"
DENIAL_CODES = ("42501", "42703", "42P01")
# NOLOGIN refuses a login, cancels a running statement, and ends its session.
LOGIN_DENIAL_CODES = ("28000", "28P01", "57P01", CANCELLATION_CODE)
REFUSED_LOGIN_PATTERN = re.compile("FATAL: +(password authentication failed|terminating connection because user)")
LOST_CONNECTION_PATTERN = re.compile("Connection refused|Connection reset|closed (the connection )?unexpectedly|EOF detected")
# A role's login needs a majority of the coordinators, with a confirmed log. psql does not show its 57P03.
NO_MAJORITY_PATTERN = re.compile("FATAL: +No majority")
UNCONFIRMED_LOG_PATTERN = re.compile("FATAL: +Waiting for a hub to confirm that the query log")
OUTCOME_FIELDS = ("state", "snapshot_version", "completed_at_ms", "staleness_ms", "stale", "lagging_sites", "error")


def check_completeness(history: History) -> Iterator[Violation]:
    if not history.by_kind["end"] or not history.answers or not history.by_kind["ledger"]:
        yield Violation("incomplete record", history.begin, "no end marker, no answer or no ledger sample")
    for error in history.by_kind["client_error"]:
        yield Violation("incomplete record", error, error.reply)


def check_transactions(history: History) -> Iterator[Violation]:
    for commit in history.by_kind["commit"]:
        if commit.key not in history.commits:
            yield Violation("transaction never acknowledged", commit, str(commit.reply))
        elif commit.status == 200:
            if commit.reply != history.commits[commit.key].reply:
                yield Violation("two versions for one transaction", commit, str(history.commits[commit.key].reply))
            if get_commit_version(commit) <= commit.body["min_version"]:
                yield Violation("commit not above min_version", commit)
        elif commit.status not in (429, *UNKNOWN_OUTCOME_STATUSES):
            yield Violation("valid request refused", commit, str(commit.reply))


def check_submissions(history: History) -> Iterator[Violation]:
    keys_by_id: dict[str, str] = {}
    for submit in history.by_kind["submit"]:
        if submit.status == 202:
            query_id = submit.reply["query_id"]
            first_id = history.acknowledgements[submit.key].reply["query_id"]
            if query_id != first_id or keys_by_id.setdefault(query_id, submit.key) != submit.key:
                yield Violation("keys and ids are not one to one", submit, f"query_id={query_id}, first_id={first_id}")
        elif submit.status == 429:
            if submit.retry_after_s is None:
                yield Violation("refusal without Retry-After", submit)
        elif submit.status not in UNKNOWN_OUTCOME_STATUSES:
            yield Violation("valid request refused", submit, f"{submit.reply} {submit.body}")


def check_rejections(history: History) -> Iterator[Violation]:
    """Only the responses of the older release, before a node's upgrade, are exempt from the 409."""
    upgrade_times = {marker.node: marker.start for marker in history.by_kind["upgrade"]}
    for kind, expected_status in REJECTION_STATUSES.items():
        for request in history.by_kind[kind]:
            if kind != "invalid_commit" and request.start < upgrade_times.get(request.node, 0):
                continue
            if request.status not in (expected_status, 429, *UNKNOWN_OUTCOME_STATUSES):
                yield Violation("invalid request not rejected", request, f"kind={kind}, reply={request.reply}")


def has_swap(history: History, start_time: float, end_time: float) -> bool:
    """Returns whether a swap can have committed in an interval. An attempt with a definite error has not."""
    for attempts in history.batches[saved_tables.SWAP_WRITER].attempts.values():
        start_times = [each.start for each in attempts if is_applied(each) or each.reply["error_code"] in (None, UNKNOWN_COMMIT_CODE)]
        if attempts[0].body.get("is_swap") and start_times and start_times[0] < end_time and start_time < attempts[-1].end:
            return True
    return False


def is_version_unreadable(history: History, body: model.Row, outcome: Exchange) -> bool:
    """Returns whether as_of_version may precede the swap of a table that the query reads, or such a site's recovery or removal."""
    if "as_of_version" not in body:
        return False
    version_time, sql = body["as_of_version"] / 1e6, body["sql"]
    if saved_tables.find_writer(sql) == saved_tables.SWAP_WRITER and has_swap(history, version_time, outcome.end):
        return True
    if history.has_site_removal(version_time, outcome.end) and can_read_site(sql, model.ADDED_SITE_ID):
        return True
    return any(
        fault.key.startswith("roll_back") and can_read_site(sql, int(fault.node.removeprefix("site-")))
        for fault in history.find_faults(version_time, outcome.end)
    )


def is_expected_outcome(history: History, body: model.Row, outcome: Exchange, is_cancelled: bool) -> bool:
    """docs/guarantees.md says that these faults cause no error, so a query may fail only for a cause of its own."""
    reply = outcome.reply
    if reply["state"] == "failed":
        code = reply["error"]["code"]
        if code == STALE_CODE:
            return is_version_unreadable(history, body, outcome)
        return body["sql"] == FAILING_SQL if code == DIVISION_BY_ZERO else code in TIMEOUT_CODES and "timeout_ms" in body
    return is_cancelled if reply["state"] == "cancelled" else body["sql"] != FAILING_SQL


def find_changed_fields(first: model.Row, later: model.Row) -> list[str]:
    """Compares JSON texts, since Python has 0 == False. An earlier release omits excluded_sites, and excludes none."""
    names = [name for name in OUTCOME_FIELDS if json.dumps(first.get(name)) != json.dumps(later.get(name))]
    excluded = [reply["excluded_sites"] for reply in (first, later) if "excluded_sites" in reply]
    has_changed = excluded[0] != excluded[1] if len(excluded) == 2 else any(excluded)
    return [*names, "excluded_sites"] if has_changed else names


def check_outcomes(history: History) -> Iterator[Violation]:
    first_outcomes = index_first([read for read in history.reads if is_finished(read)])
    for read in history.reads:
        first = first_outcomes.get(read.key)
        if is_finished(read):
            # The response to a cancellation is not paged, so only the other reads compare their rows.
            first_poll = history.outcomes.get(read.key, read)
            fields = () if read.kind == "cancel" else ("columns", "row_count", "rows_digest")
            changed = [name for name in fields if read.reply.get(name) != first_poll.reply.get(name)]
            changed += find_changed_fields(first.reply, read.reply) if first else []
            if changed:
                yield Violation("two outcomes for one query", read, f"fields={changed}")
        elif read.status == 200:
            if first and first.end < read.start:
                yield Violation("finished query is active again", read)
        elif read.status not in UNKNOWN_OUTCOME_STATUSES:
            yield Violation("acknowledged query lost", read, f"status={read.status}, reply={read.reply}")
    reread_keys = {read.key for read in history.by_kind["reread"] if is_finished(read)}
    cancelled_keys = {cancel.key for cancel in history.by_kind["cancel"]}
    for key, submit in history.acknowledgements.items():
        outcome = history.outcomes.get(key)
        if outcome is None or key not in reread_keys:
            yield Violation("acknowledged query lost", submit, "no outcome, or none at the end")
        elif not is_expected_outcome(history, submit.body, outcome, key in cancelled_keys):
            yield Violation("unexpected outcome", outcome, f"{outcome.reply['error']} {submit.body['sql']}")


class OmittedCommits:
    """An answer is at least as old as the first acknowledged commit that it omits.

    Unless the nodes have the client's clock, that holds only at the sites that it reads.
    """

    def __init__(self, history: History) -> None:
        ordered_commits = history.ordered_commits
        self._has_shared_clock = history.begin.body["has_shared_clock"]
        self._versions = [get_commit_version(commit) for commit in ordered_commits]
        # For each site and index in versions, the earliest acknowledgement among the commits from that index on.
        self._earliest_times: dict[str, list[float]] = {}
        for node in {commit.node for commit in ordered_commits}:
            times = [commit.end if commit.node == node else math.inf for commit in reversed(ordered_commits)]
            self._earliest_times[node] = [*reversed(list(itertools.accumulate(times, min))), math.inf]

    def check_age(self, answer: Answer, completion_time: float, staleness_ms: int) -> Iterator[Violation]:
        index = bisect.bisect_right(self._versions, answer.version)
        site_ids = (0, *model.SITE_IDS) if self._has_shared_clock else answer.find_read_sites()
        for node in {f"site-{site_id}" for site_id in site_ids} & self._earliest_times.keys():
            least_age_ms = 1000 * (completion_time - self._earliest_times[node][index])
            if staleness_ms < least_age_ms - CLOCK_TOLERANCE_MS:
                evidence = f"staleness_ms={staleness_ms}, least_age_ms={least_age_ms:.0f}, site={node}"
                yield Violation("staleness understated", answer.read, f"{evidence}, sql={answer.sql}")


def check_freshness(history: History) -> Iterator[Violation]:
    """Unless the nodes have the client's clock, an answer's submission stands in for its completion."""
    omitted_commits = OmittedCommits(history)
    for answer in history.answers:
        reply = answer.read.reply
        if answer.version < answer.request.get("min_version", 0):
            yield Violation("snapshot below min_version", answer.read)
        if answer.version != answer.request.get("as_of_version", answer.version):
            yield Violation("snapshot differs from as_of_version", answer.read)
        if reply["stale"] != (reply["staleness_ms"] > STALE_AGE_MS):
            yield Violation("wrong stale flag", answer.read, f"staleness_ms={reply['staleness_ms']}")
        completion_time = answer.submit_time
        if history.begin.body["has_shared_clock"]:
            completion_time = reply["completed_at_ms"] / 1000
            error_s = max(answer.submit_time - completion_time, completion_time - answer.read.end)
            if 1000 * error_s > CLOCK_TOLERANCE_MS:
                yield Violation("wrong completion time", answer.read, f"error_s={error_s:.3f}")
        yield from omitted_commits.check_age(answer, completion_time, reply["staleness_ms"])


def is_connection_lost_in_fault(history: History, read: Exchange) -> bool:
    has_fault = history.has_node_fault(read.node, read.start, read.end)
    return has_fault and bool(LOST_CONNECTION_PATTERN.search(read.reply["message"]))


def check_postgres_replies(history: History) -> Iterator[Violation]:
    for read in history.by_kind["postgres"]:
        code = read.reply.get("error_code")
        if "rows" in read.reply or (code is None and is_connection_lost_in_fault(history, read)):
            continue
        if code not in RETRYABLE_CODES and (code != STALE_CODE or read.body["accepts_stale"]):
            yield Violation("unexpected outcome", read, read.reply["message"])
    omitted_commits = OmittedCommits(history)
    for answer in history.postgres_answers:
        staleness_ms = answer.read.reply["staleness_ms"]
        if staleness_ms and not answer.read.body["accepts_stale"]:
            yield Violation("stale answer not refused", answer.read)
        completed_at_ms = answer.read.reply.get("completed_at_ms", 0)
        yield from omitted_commits.check_age(answer, max(answer.submit_time, completed_at_ms / 1000), staleness_ms or STALE_AGE_MS)


def check_lagging_sites(history: History) -> Iterator[Violation]:
    """No fault overlaps a site's long pause, so no other site can hold a snapshot back."""
    pauses = [fault for fault in history.by_kind["fault"] if fault.key.startswith("pause_long")]
    for answer in history.answers:
        reply = answer.read.reply
        actual = [f"site-{site_id}" for site_id in reply["lagging_sites"]]
        paused = [
            pause.node
            for pause in pauses
            if pause.start < answer.submit_time and answer.read.end < pause.start + LONG_OUTAGE_S
            if "as_of_version" not in answer.request
        ]
        if (paused and actual != paused) if reply["stale"] else actual:
            yield Violation("wrong lagging sites", answer.read, f"stale={reply['stale']}, {actual=}, {paused=}")


def is_removed_since_outage(history: History, answer: Answer) -> bool:
    """Returns whether an outage holds the answer at a version that has the added site, which is no longer a member."""
    version_time, end_time = answer.version / 1e6, answer.read.end
    site_ids = (0,) if "unavailable_sites" in answer.request else (0, *model.SITE_IDS)
    return (
        "as_of_version" not in answer.request
        and history.has_site_removal(version_time, end_time)
        and set(model.SITE_IDS) in history.find_memberships(answer.submit_time, end_time)
        and any(can_read_site(answer.sql, each) and is_site_offline(history, each, answer.submit_time, end_time) for each in site_ids)
    )


def check_exclusions(history: History) -> Iterator[Violation]:
    for answer in history.answers + history.postgres_answers:
        is_requested = "unavailable_sites" in answer.request
        for site_id in answer.excluded_site_ids:
            if site_id == model.ADDED_SITE_ID and is_removed_since_outage(history, answer):
                continue
            is_offline = is_site_offline(history, site_id, answer.submit_time, answer.read.end)
            if not is_requested or site_id == 0 or not is_offline:
                yield Violation("site wrongly excluded", answer.read, f"{site_id=}, {is_requested=}, {is_offline=}")


def check_batches(history: History) -> Iterator[Violation]:
    for sequence in history.batches.values():
        for attempts in sequence.attempts.values():
            codes = [attempt.reply.get("error_code", "") for attempt in attempts]
            if not is_applied(attempts[-1]):
                yield Violation("transaction never acknowledged", attempts[-1], attempts[-1].reply["message"])
            if codes[-1] == UNIQUE_VIOLATION and not {None, UNKNOWN_COMMIT_CODE} & set(codes):
                yield Violation("failed transaction was applied", attempts[-1], f"{codes=}")
            for attempt, code in zip(attempts[:-1], codes):
                is_retryable = code in (*RETRYABLE_CODES, CONFLICT_CODE, UNKNOWN_COMMIT_CODE)
                if not is_retryable and not is_connection_lost_in_fault(history, attempt):
                    yield Violation("valid request refused", attempt, attempt.reply["message"])


def is_login_refused_in_fault(history: History, query: Exchange) -> bool:
    """Only a coordinator's own restart makes it confirm its log, and only a coordinator's fault costs the majority."""
    if UNCONFIRMED_LOG_PATTERN.search(query.reply["message"]):
        return history.has_node_fault(query.node, query.start, query.end)
    has_fault = any(not fault.node or "coordinator-" in fault.node for fault in history.find_faults(query.start, query.end))
    return has_fault and bool(NO_MAJORITY_PATTERN.search(query.reply["message"]))


def check_denials(history: History) -> Iterator[Violation]:
    """A user's query fails for its rights only if it lacks one, or loses one meanwhile."""
    for query in history.by_kind["role_query"]:
        code = query.reply.get("error_code")
        if "rows" in query.reply or code in RETRYABLE_CODES or is_connection_lost_in_fault(history, query):
            continue
        if is_login_refused_in_fault(history, query):
            continue
        rights = history.find_rights(query.start, query.end)
        sql, message = query.body["sql"], query.reply["message"]
        if code in DENIAL_CODES:
            is_expected = any(each.find_sites(sql) is None for each in rights) or any(
                earlier.is_revoked_by(later, sql) for earlier, later in itertools.pairwise(rights)
            )
        else:
            # psql has no SQLSTATE for a refused login.
            is_login_denial = code in LOGIN_DENIAL_CODES or (code is None and bool(REFUSED_LOGIN_PATTERN.search(message)))
            is_expected = is_login_denial and not all(each.can_log_in for each in rights)
        if not is_expected:
            yield Violation("valid request refused", query, f"{query.reply}, {rights}, {sql=}")


def check_offline_upgrade(history: History) -> Iterator[Violation]:
    """While a site runs its old release, it commits, and the recurring queries are answered with its retained rows."""
    for outage in history.by_kind["offline_upgrade"]:
        if not any(commit.node == outage.node and outage.start < commit.start < outage.end for commit in history.commits.values()):
            yield Violation("offline site did not commit", outage)
        for key in outage.body["query_keys"]:
            outcome = history.outcomes.get(key, outage)
            if outcome is outage or outcome.reply["state"] != "succeeded":
                yield Violation("offline site not served", outcome, f"{outcome.reply} {history.acknowledgements[key].body}")
        if not any(answer.read.reply["lagging_sites"] == [outage.body["site_id"]] for answer in history.answers):
            yield Violation("offline site not served", outage, "no stale answer names it")


def check_ledgers(history: History) -> Iterator[Violation]:
    """A crash may lose the last moments of a ledger, but nothing that a read has reported."""
    reported_totals: Counter[str] = Counter()
    for sample in history.by_kind["ledger"]:
        node, totals = sample.node, sample.reply
        if not totals[0] <= totals[1] <= totals[2] <= totals[3]:
            yield Violation("ledger does not add up", sample, f"total, transfers, queries, total: {totals}")
        if totals[0] < reported_totals[node]:
            yield Violation("ledger decreased", sample, f"from {reported_totals[node]} to {totals[0]}")
        reported_totals[node] = totals[3]


def find_violations(history: History) -> Iterator[Violation]:
    """The comparison of rows takes longest, and comes last."""
    checks = (
        check_completeness,
        check_transactions,
        check_submissions,
        check_rejections,
        check_outcomes,
        check_freshness,
        check_lagging_sites,
        check_postgres_replies,
        check_exclusions,
        check_stale_answers,
        check_refusals,
        check_waits,
        check_batches,
        check_denials,
        check_offline_upgrade,
        check_ledgers,
        check_fast_paths,
        check_rows,
    )
    return (violation for check in checks for violation in check(history))


def print_report(history: History, violations: list[Violation]) -> None:
    origin = history.begin.start
    answers = history.answers
    stale_sites = Counter(str(answer.read.reply["lagging_sites"]) for answer in answers if answer.read.reply["stale"])
    waits = sorted(answer.read.end - answer.submit_time for answer in answers) or [math.nan]
    print(f"transactions={len(history.commits)}, acknowledged_queries={len(history.acknowledgements)}")
    print(f"outcomes={dict(Counter(read.reply['state'] for read in history.outcomes.values()))}")
    errors = Counter(read.reply["error"]["code"] for read in history.outcomes.values() if read.reply["state"] == "failed")
    rejections = Counter(f"{kind} {request.status}" for kind in REJECTION_STATUSES for request in history.by_kind[kind])
    print(f"errors={dict(errors)}, invalid_requests={dict(rejections)}")
    postgres_outcomes = Counter(
        read.reply.get("error_code", "stale" if read.reply.get("staleness_ms") else "fresh")
        for read in history.by_kind["postgres"]
    )
    print(f"postgres_outcomes={dict(postgres_outcomes)}")
    for kind in ("batch", "role_query"):
        print(f"{kind}_outcomes={dict(Counter(each.reply.get('error_code', 'succeeded') for each in history.by_kind[kind]))}")
    print(f"role_reread_statuses={dict(Counter(read.status for read in history.by_kind['role_reread']))}")
    print(f"answers_by_excluded_sites={dict(Counter(each.excluded_site_ids for each in answers + history.postgres_answers))}")
    past_outcomes = Counter(
        read.reply["state"] for key, read in history.outcomes.items() if "as_of_version" in history.acknowledgements[key].body
    )
    print(f"as_of_version_outcomes={dict(past_outcomes)}")
    print(f"refusals={sum(submit.status == 429 for submit in history.by_kind['submit'])}")
    print(f"distinct_queries={len({answer.sql for answer in answers})}, versions={len({a.version for a in answers})}")
    print(f"stale_answers_by_lagging_sites={dict(stale_sites)}, ledger_samples={len(history.by_kind['ledger'])}")
    max_fault_free_wait_s = max((wait_s for wait_s, _ in list_waits(history)), default=math.nan)
    print(f"median_wait_s={waits[len(waits) // 2]:.1f}, max_wait_s={waits[-1]:.1f}, {max_fault_free_wait_s=:.1f}")
    print(f"faults={dict(Counter(fault.key for fault in history.by_kind['fault']))}")
    for rule, count in Counter(violation.rule for violation in violations).items():
        print(f"VIOLATED {rule}: {count}")
        matches = sorted((match for match in violations if match.rule == rule), key=lambda match: match.exchange.end)
        for violation in matches[:8]:
            exchange = violation.exchange
            print(f"  {exchange.end - origin:.1f} s, {exchange.node}, {exchange.key}: {violation.evidence[:900]}")
    print("FAILED" if violations else "PASSED")
