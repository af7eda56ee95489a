"""Defects of excluded sites, saved tables and roles. Each edits a record, whose index it gets too."""

import copy
from collections.abc import Callable
from dataclasses import replace

import model
import roles
import saved_tables
from availability_defects import add_fault, add_statement, remove_faults
from availability_rules import UNKNOWN_AGE_MS
from history import Answer, History
from queries import EXCLUSION_SQL
from record import Exchange

WRITER = saved_tables.WRITERS[0]


def list_answers(history: History, sql: str) -> list[Answer]:
    """Returns them in version order."""
    return sorted((answer for answer in history.answers if answer.sql == sql), key=lambda answer: answer.version)


def list_saved_dumps(history: History, is_past: bool = False) -> list[Answer]:
    dumps = list_answers(history, saved_tables.create_dump(WRITER))
    return [answer for answer in dumps if ("as_of_version" in answer.request) == is_past]


def find_view_answer(history: History) -> Answer:
    return next(answer for answer in list_answers(history, roles.VIEW_SQL) if not answer.excluded_site_ids)


def change_all_rights(history: History, **fields: object) -> None:
    for batch in history.batches[roles.WRITER].effects:
        batch["rights"] |= fields


def exclude_without_request(_: list[Exchange], history: History) -> None:
    list_answers(history, "SELECT * FROM tariffs")[0].read.reply["excluded_sites"] = [1]


def exclude_healthy_site(record: list[Exchange], history: History) -> None:
    remove_faults(record)
    list_answers(history, EXCLUSION_SQL)[0].read.reply["excluded_sites"] = [1]


def omit_site_silently(_: list[Exchange], history: History) -> None:
    reply = list_answers(history, "SELECT * FROM events")[0].read.reply
    reply["rows"] = [row for row in reply["rows"] if row[0] != "1"]
    reply["row_count"] = len(reply["rows"])


def count_excluded_site(_: list[Exchange], history: History) -> None:
    reply = next(answer for answer in list_answers(history, EXCLUSION_SQL) if not answer.excluded_site_ids).read.reply
    reply["excluded_sites"], reply["rows"][0][0] = [1], "{1}"


def wait_despite_exclusion(_: list[Exchange], history: History) -> None:
    list_answers(history, EXCLUSION_SQL)[0].read.reply |= {"staleness_ms": 60_001, "stale": True, "lagging_sites": [1]}


def take_old_snapshot_despite_exclusion(_: list[Exchange], history: History) -> None:
    answer = list_answers(history, EXCLUSION_SQL)[0]
    staleness_ms = 60_001 + round(1000 * (answer.read.end - answer.submit_time))
    answer.read.reply |= {"staleness_ms": staleness_ms, "stale": True, "lagging_sites": []}


def wait_without_fault_despite_exclusion(record: list[Exchange], history: History) -> None:
    answer = list_answers(history, EXCLUSION_SQL)[0]
    remove_faults(record)
    answer.read.end = answer.submit_time + 60
    answer.read.reply |= {"staleness_ms": 60_001, "stale": True, "lagging_sites": []}


def lose_age_after_restart(record: list[Exchange], history: History) -> None:
    answer = list_answers(history, EXCLUSION_SQL)[0]
    remove_faults(record)
    add_fault(record, "site-1", answer.submit_time, answer.read.end)
    answer.read.reply |= {"staleness_ms": UNKNOWN_AGE_MS, "stale": True, "lagging_sites": []}


def lose_saved_row(_: list[Exchange], history: History) -> None:
    reply = list_saved_dumps(history)[-1].read.reply
    reply["rows"].pop()
    reply["row_count"] -= 1


def lose_saved_transactions(_: list[Exchange], history: History) -> None:
    """The last answer has the rows of the first."""
    first, *_, last = list_saved_dumps(history)
    last.read.reply |= {"rows": first.read.reply["rows"], "row_count": first.read.reply["row_count"]}


def give_version_two_states(_: list[Exchange], history: History) -> None:
    first, *_, last = list_saved_dumps(history)
    first.read.reply["snapshot_version"] = last.version


def save_partial_extract(_: list[Exchange], history: History) -> None:
    list_answers(history, saved_tables.EXTRACT_DUMP)[0].read.reply["rows"].pop()


def lose_extract(_: list[Exchange], history: History) -> None:
    reply = list_answers(history, saved_tables.EXTRACT_DUMP)[0].read.reply
    reply["rows"] = [row for row in reply["rows"] if row[0] != "1"]


def apply_failed_transaction(record: list[Exchange], history: History) -> None:
    (batch,) = next(attempts for attempts in history.batches[WRITER].attempts.values() if len(attempts) == 1)
    batch.reply["error_code"] = "57P03"
    record.insert(record.index(batch) + 1, replace(batch, reply={"error_code": "23505", "message": ""}))


def read_other_sites(_: list[Exchange], history: History) -> None:
    change_all_rights(history, site_ids=model.SITE_IDS[-1:], is_reader=True, has_view=False)


def read_after_revocation(_: list[Exchange], history: History) -> None:
    change_all_rights(history, is_reader=False)


def read_result_after_revocation(record: list[Exchange], history: History) -> None:
    """The coordinator has a fault, but is not cut off."""
    end_time = history.end_time
    add_fault(record, "coordinator-1", end_time, end_time + 2)
    revocation = copy.deepcopy(history.batches[roles.WRITER].effects[-1])
    revocation["sequence"] += 1
    revocation["rights"] |= {"is_reader": False, "has_view": False}
    record.append(Exchange("batch", "", roles.WRITER, revocation, reply={}, start=end_time, end=end_time))
    key = find_view_answer(history).read.key
    record.append(Exchange("role_reread", "coordinator-1", key, None, 200, {"has_rows": True}, start=end_time + 1, end=end_time + 1))


def deny_granted_query(_: list[Exchange], history: History) -> None:
    read = find_view_answer(history).read
    read.end, read.reply = read.start, {"error_code": "42P01", "message": ""}
    change_all_rights(history, can_log_in=True, is_reader=True)


def refuse_login(record: list[Exchange], history: History, failed_node: str, message: str) -> None:
    add_fault(record, failed_node, history.end_time - 1, history.end_time + 1)
    add_statement(record, history, "role_query", {"error_code": None, "message": f"FATAL: {message}"})


def lose_majority_in_hub_fault(record: list[Exchange], history: History) -> None:
    refuse_login(record, history, "hub-1", "No majority")


def confirm_log_without_restart(record: list[Exchange], history: History) -> None:
    refuse_login(record, history, "coordinator-2", "Waiting for a hub to confirm that the query log on disk is current")


DEFECTS: dict[Callable[[list[Exchange], History], None], str] = {
    exclude_without_request: "site wrongly excluded",
    exclude_healthy_site: "site wrongly excluded",
    omit_site_silently: "wrong answer",
    count_excluded_site: "wrong answer",
    wait_despite_exclusion: "stale despite exclusion",
    take_old_snapshot_despite_exclusion: "stale despite exclusion",
    wait_without_fault_despite_exclusion: "stale despite exclusion",
    lose_age_after_restart: "stale despite exclusion",
    lose_saved_row: "wrong answer",
    lose_saved_transactions: "wrong answer",
    give_version_two_states: "saved rows do not follow versions",
    save_partial_extract: "wrong answer",
    lose_extract: "wrong answer",
    apply_failed_transaction: "failed transaction was applied",
    read_other_sites: "wrong answer",
    read_after_revocation: "read without the right",
    read_result_after_revocation: "read without the right",
    deny_granted_query: "valid request refused",
    lose_majority_in_hub_fault: "valid request refused",
    confirm_log_without_restart: "valid request refused",
}
