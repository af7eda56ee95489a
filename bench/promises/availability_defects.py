"""Defects of freshness and availability outside faults. Each edits a record, whose index it gets too."""

from collections.abc import Callable
from dataclasses import replace

from availability_rules import UNKNOWN_AGE_MS
from history import Answer, History
from record import STALE_CODE, Exchange

FAULT_KINDS = ("fault", "recovery", "power_loss", "partition")


def remove_faults(record: list[Exchange]) -> None:
    record[:] = [exchange for exchange in record if exchange.kind not in FAULT_KINDS]


def add_fault(record: list[Exchange], node: str, start_time: float, end_time: float) -> None:
    record += [Exchange("fault", node, "kill", start=start_time, end=start_time), Exchange("recovery", start=end_time, end=end_time)]


def find_final_answer(history: History) -> Answer:
    """Returns one that has no exclusion, and that no fault delays."""
    return next(answer for answer in reversed(history.answers) if answer.sql == "SELECT * FROM events")


def add_statement(record: list[Exchange], history: History, kind: str, reply: dict[str, object], wait_s: float = 0) -> None:
    """Adds a statement after the end of the run, and so outside the faults."""
    start_time = history.end_time
    body = {"sql": "SELECT * FROM events", "accepts_stale": False}
    reply = {"message": "", "staleness_ms": None, "lagging_sites": []} | reply
    record.append(Exchange(kind, "coordinator-1", body=body, reply=reply, start=start_time, end=start_time + wait_s))


def name_healthy_site_as_lagging(record: list[Exchange], history: History) -> None:
    answer = find_final_answer(history)
    remove_faults(record)
    add_fault(record, "site-1", answer.submit_time, answer.read.end)
    answer.read.reply |= {"staleness_ms": 60_001, "stale": True, "lagging_sites": [1, 2]}


def name_recovered_site_as_lagging(record: list[Exchange], history: History) -> None:
    """The site has recovered during the wait, and before the oldest commit that the answer omits."""
    answer = find_final_answer(history)
    remove_faults(record)
    add_fault(record, "site-0", answer.submit_time, answer.submit_time + 1)
    answer.read.end = answer.submit_time + 70
    answer.read.reply |= {"staleness_ms": 60_001, "stale": True, "lagging_sites": [0]}


def take_old_snapshot_in_fault(record: list[Exchange], history: History) -> None:
    answer = find_final_answer(history)
    add_fault(record, "hub-1", answer.submit_time, answer.read.end)
    answer.read.reply |= {"staleness_ms": 60_001 + round(1000 * (answer.read.end - answer.submit_time)), "stale": True}


def become_stale_without_fault(record: list[Exchange], history: History) -> None:
    answer = find_final_answer(history)
    remove_faults(record)
    answer.read.end = answer.submit_time + 60
    answer.read.reply |= {"staleness_ms": 60_001, "stale": True}


def lose_age_without_reboot(record: list[Exchange], history: History) -> None:
    remove_faults(record)
    find_final_answer(history).read.reply |= {"staleness_ms": UNKNOWN_AGE_MS, "stale": True}


def refuse_statement_as_stale(record: list[Exchange], history: History) -> None:
    add_statement(record, history, "postgres", {"error_code": STALE_CODE, "staleness_ms": 60_001})


def refuse_fresh_statement_as_stale(record: list[Exchange], history: History) -> None:
    add_statement(record, history, "postgres", {"error_code": STALE_CODE})


def refuse_statement(record: list[Exchange], history: History) -> None:
    history.begin.body["allows_refusals"] = False
    add_statement(record, history, "postgres", {"error_code": "57P03"})


def refuse_submission(record: list[Exchange], history: History) -> None:
    history.begin.body["allows_refusals"] = False
    end_time = history.end_time
    record.append(replace(history.by_kind["submit"][0], status=503, start=end_time, end=end_time))


def stall_query(record: list[Exchange], history: History) -> None:
    """A fault lies in the wait, but does not explain it."""
    answer = find_final_answer(history)
    remove_faults(record)
    add_fault(record, "hub-1", answer.read.end, answer.read.end + 5)
    answer.read.end += 6 + history.begin.body["max_wait_s"]


def stall_commit(record: list[Exchange], history: History) -> None:
    remove_faults(record)
    history.ordered_commits[-1].end += 1 + history.begin.body["max_wait_s"]


def stall_statement(record: list[Exchange], history: History) -> None:
    add_statement(record, history, "postgres", {"error_code": "53000"}, 1 + history.begin.body["max_wait_s"])


def disable_aggregates(_: list[Exchange], history: History) -> None:
    history.begin.body["required_paths"] = ["materialized-aggregates"]
    for sample in history.by_kind["metrics"]:
        sample.reply = {name: value for name, value in sample.reply.items() if "summary" not in name}


DEFECTS: dict[Callable[[list[Exchange], History], None], str] = {
    name_healthy_site_as_lagging: "stale without a cause",
    name_recovered_site_as_lagging: "stale without a cause",
    take_old_snapshot_in_fault: "stale without a cause",
    become_stale_without_fault: "stale without a cause",
    lose_age_without_reboot: "stale without a cause",
    refuse_statement_as_stale: "stale without a cause",
    refuse_fresh_statement_as_stale: "unexpected outcome",
    refuse_statement: "refused without a fault",
    refuse_submission: "refused without a fault",
    stall_query: "long wait without a fault",
    stall_commit: "long wait without a fault",
    stall_statement: "long wait without a fault",
    disable_aggregates: "fast path unused",
}
