"""The rules that a stale answer, a refusal and a long wait each need a fault as their cause."""

from collections.abc import Iterator

import model
from history import History, Violation, index_first
from record import REFUSAL_STATUSES, RETRYABLE_CODES, STALE_CODE, UNKNOWN_COMMIT_CODE, Exchange

STALE_AGE_MS = 60_000
# A query does not take an older snapshot unless a site holds it back. The rest of STALE_AGE_MS is for its execution.
MAX_INITIAL_AGE_MS = 45_000
# The age of a snapshot that omits a commit from before a site's reboot.
UNKNOWN_AGE_MS = 36_500 * 86_400_000
# After all nodes have become healthy, the leader may need this long to see every site.
RECONNECTION_TIMEOUT_S = 10
HTTP_KINDS = ("submit", "commit", "poll", "reread", "cancel", "role_reread")
STATEMENT_KINDS = ("postgres", "role_query", "batch")


def is_site_offline(history: History, site_id: int, submit_time: float, end_time: float) -> bool:
    return history.has_node_fault(f"site-{site_id}", submit_time - RECONNECTION_TIMEOUT_S, end_time)


def check_stale_answers(history: History) -> Iterator[Violation]:
    for answer in history.answers + history.postgres_answers:
        yield from check_stale_cause(history, answer.request, answer.read, answer.submit_time)
    for read in history.by_kind["postgres"]:
        if read.reply.get("error_code") == STALE_CODE:
            if (read.reply["staleness_ms"] or 0) <= STALE_AGE_MS:
                yield Violation("unexpected outcome", read, read.reply["message"])
            yield from check_stale_cause(history, read.body, read, read.start)


def check_stale_cause(history: History, request: model.Row, read: Exchange, submit_time: float) -> Iterator[Violation]:
    """The causes are a fault of each lagging site, a site's reboot, and the query's own wait in a fault."""
    staleness_ms = read.reply["staleness_ms"] or 0
    if staleness_ms <= STALE_AGE_MS:
        return
    is_excluding = "unavailable_sites" in request
    lagging_sites, wait_ms = read.reply["lagging_sites"], round(1000 * (read.end - submit_time))
    if lagging_sites:
        # The fault must lie within both the query's wait and the answer's age.
        start_time = max(submit_time - RECONNECTION_TIMEOUT_S, read.end - staleness_ms / 1000)
        are_offline = all(history.has_node_fault(f"site-{site_id}", start_time, read.end) for site_id in lagging_sites)
        is_explained = are_offline and (lagging_sites == [0] or not is_excluding)
    elif "as_of_version" in request:
        is_explained = True
    elif staleness_ms >= UNKNOWN_AGE_MS:
        is_explained = history.has_site_reboot(submit_time, read.end)
    else:
        is_explained = staleness_ms - wait_ms <= MAX_INITIAL_AGE_MS and bool(history.find_faults(submit_time, read.end))
    if not is_explained:
        rule = "stale despite exclusion" if is_excluding else "stale without a cause"
        yield Violation(rule, read, f"{staleness_ms=}, {wait_ms=}, {lagging_sites=}, sql={request['sql']}")


def check_refusals(history: History) -> Iterator[Violation]:
    """A request without a response is left to check_waits, since a server may close an idle connection."""
    if history.begin.body["allows_refusals"]:
        return
    codes = (*RETRYABLE_CODES, UNKNOWN_COMMIT_CODE)
    refusals = [each for kind in HTTP_KINDS for each in history.by_kind[kind] if each.status in REFUSAL_STATUSES]
    refusals += [each for kind in STATEMENT_KINDS for each in history.by_kind[kind] if each.reply.get("error_code") in codes]
    for refusal in refusals:
        if not history.find_faults(refusal.start, refusal.end):
            yield Violation("refused without a fault", refusal, f"kind={refusal.kind}, reply={refusal.reply}")


def list_waits(history: History) -> list[tuple[float, Exchange]]:
    """Returns the time outside faults from each request's first attempt to its outcome, and that outcome."""
    first_attempts = index_first(history.by_kind["submit"] + history.by_kind["commit"])
    requests = [(first_attempts[key], outcome) for key, outcome in (history.outcomes | history.commits).items()]
    requests += [(each, each) for kind in STATEMENT_KINDS for each in history.by_kind[kind]]
    return [(history.measure_fault_free_time(first.start, outcome.end), outcome) for first, outcome in requests]


def check_waits(history: History) -> Iterator[Violation]:
    max_wait_s = history.begin.body["max_wait_s"]
    for wait_s, outcome in list_waits(history):
        if wait_s > max_wait_s:
            yield Violation("long wait without a fault", outcome, f"kind={outcome.kind}, {wait_s=:.1f}, {max_wait_s=}")
