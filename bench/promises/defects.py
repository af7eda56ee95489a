"""Plants one defect at a time in a clean record, to show that the check reports it."""

import copy
import re
from collections.abc import Callable
from dataclasses import replace

import availability_defects
import dashboards
import roles
import saved_tables
import team_defects
import version_defects
from check import DIVISION_BY_ZERO, find_violations
from fast_paths import EXPLAIN_PREFIX
from history import Answer, History, get_commit_version
from queries import EXCLUSION_SQL, TABLE_DUMPS
from record import Exchange

SAMPLE_SIZE = 60


def find_answer(history: History, sql_part: str = "") -> Answer:
    """Returns an answer with several rows."""
    return next(
        answer
        for answer in history.answers
        if sql_part in answer.sql and not answer.sql.startswith(EXPLAIN_PREFIX) and answer.read.reply["row_count"] > 1
    )


def find_site_commit(history: History) -> Exchange:
    return next(commit for commit in history.ordered_commits if commit.body["changes"][0]["table"] == "events")


def lose_transaction(history: History) -> None:
    """Adds an acknowledged transaction that no answer reflects."""
    commit = copy.deepcopy(find_site_commit(history))
    commit.body["changes"] = commit.body["changes"][:1]
    commit.body["changes"][0]["row"]["event_id"] = -1
    history.ordered_commits.insert(0, commit)


def mislabel_snapshot(history: History) -> None:
    """Labels the last answer with the version just before the last transaction that it contains."""
    commit = next(each for each in reversed(history.ordered_commits) if each.body["changes"][0]["table"] == "events")
    find_answer(history, "SELECT * FROM events").read.reply["snapshot_version"] = get_commit_version(commit) - 1


def change_last_digit(history: History) -> None:
    row = find_answer(history, "count(*)").read.reply["rows"][0]
    row[-1] = f"{row[-1]}1"


def drop_row(history: History) -> None:
    reply = find_answer(history).read.reply
    reply["rows"].pop()
    reply["row_count"] -= 1


def duplicate_row(history: History) -> None:
    reply = find_answer(history).read.reply
    reply["rows"].append(reply["rows"][0])
    reply["row_count"] += 1


def reverse_order(history: History) -> None:
    find_answer(history, " OFFSET ").read.reply["rows"].reverse()


def understate_staleness(history: History) -> None:
    """Labels the last answer with the first version, but leaves its age."""
    reply = find_answer(history, "SELECT * FROM events").read.reply
    reply |= {"snapshot_version": get_commit_version(history.ordered_commits[0]), "staleness_ms": 0, "stale": False}


def omit_stale_flag(history: History) -> None:
    find_answer(history).read.reply |= {"staleness_ms": 60_001, "stale": False}


def backdate_completion(history: History) -> None:
    answer = find_answer(history)
    history.begin.body["has_shared_clock"] = True
    answer.read.reply["completed_at_ms"] = 1000 * (answer.submit_time - 1)


def omit_lagging_site(history: History) -> None:
    answer = find_answer(history)
    history.by_kind["fault"].append(Exchange("fault", "site-1", "pause_long store", start=answer.submit_time - 1))
    answer.read.reply |= {"staleness_ms": 60_001, "stale": True, "lagging_sites": []}


def spread_error(history: History) -> None:
    answer = history.answers.pop(0)
    answer.read.reply |= {"state": "failed", "error": {"code": DIVISION_BY_ZERO}}


def accept_conflicting_key(history: History) -> None:
    history.by_kind["conflicting_commit"].append(replace(find_site_commit(history), start=history.by_kind["end"][0].start))


def return_stale_rows_to_psql(history: History) -> None:
    answer = find_answer(history)
    read = replace(answer.read, body={"accepts_stale": False}, reply=answer.read.reply | {"staleness_ms": 60_001})
    history.postgres_answers.append(replace(answer, read=read))


def ignore_min_version(history: History) -> None:
    answer = find_answer(history)
    history.answers.append(replace(answer, request=answer.request | {"min_version": answer.version + 1}))


def ignore_past_version(history: History) -> None:
    answer = find_answer(history)
    history.answers.append(replace(answer, request=answer.request | {"as_of_version": answer.version - 1}))


def lose_query(history: History) -> None:
    history.reads.append(replace(find_answer(history).read, status=404))


def never_finish_query(history: History) -> None:
    del history.outcomes[find_answer(history).read.key]


def change_outcome(history: History) -> None:
    read = find_answer(history).read
    history.reads.append(replace(read, reply=read.reply | {"rows_digest": ""}))


def replace_false_with_null(history: History) -> None:
    read = next(answer.read for answer in history.answers if answer.read.kind == "poll" and not answer.read.reply["stale"])
    history.reads.append(replace(read, reply=read.reply | {"stale": None}))


def lose_connection_after_recovery(history: History) -> None:
    start = history.end_time
    history.by_kind["fault"].append(Exchange("fault", "coordinator-1", "kill", start=start, end=start))
    history.by_kind["recovery"].append(Exchange("recovery", start=start + 1, end=start + 1))
    reply = {"error_code": None, "message": "Connection refused"}
    history.by_kind["postgres"].append(Exchange("postgres", "coordinator-1", body={}, reply=reply, start=start + 2, end=start + 2))


def assign_second_id(history: History) -> None:
    submit = history.acknowledgements[find_answer(history).read.key]
    history.by_kind["submit"].append(replace(submit, reply={"query_id": "0"}))


def commit_twice(history: History) -> None:
    commit = find_site_commit(history)
    history.by_kind["commit"].append(replace(commit, reply={"commit_version": get_commit_version(commit) + 1}))


def miscount_bytes(history: History) -> None:
    totals = history.by_kind["ledger"][-1].reply
    totals[2] = totals[3] + 1


def reset_ledger(history: History) -> None:
    history.by_kind["ledger"][-1].reply = [0, 0, 0, 0]


def lose_reported_bytes(history: History) -> None:
    """Only the last read of one sample has reported the bytes."""
    sample = history.by_kind["ledger"][-1]
    history.by_kind["ledger"].append(replace(sample, reply=[sample.reply[3]] * 4))
    sample.reply[3] += 1


def repeat_old_dashboard(history: History) -> None:
    """Gives a panel's last answer the rows of its first, as an aggregate would that is not maintained."""
    first, *_, last = (answer for answer in history.answers if answer.sql == dashboards.create_page(0)[0])
    last.read.reply["rows"] = first.read.reply["rows"]


def block_offline_commits(history: History) -> None:
    (outage,) = history.by_kind["offline_upgrade"]
    for commit in history.commits.values():
        commit.start = max(commit.start, outage.end) if commit.node == outage.node else commit.start


def fail_recurring_query(history: History) -> None:
    key = history.by_kind["offline_upgrade"][0].body["query_keys"][0]
    history.outcomes[key].reply |= {"state": "failed", "error": {"code": "08006"}}


def accept_conflicting_key_before_last_upgrade(history: History) -> None:
    (outage,) = history.by_kind["offline_upgrade"]
    history.by_kind["conflicting_submit"].append(Exchange("conflicting_submit", "coordinator-1", status=202, start=outage.start))


OFFLINE_UPGRADE_DEFECTS = {
    block_offline_commits: "offline site did not commit",
    fail_recurring_query: "offline site not served",
    accept_conflicting_key_before_last_upgrade: "invalid request not rejected",
}
DEFECTS: dict[Callable[[History], None], str] = {
    lose_transaction: "wrong answer",
    mislabel_snapshot: "wrong answer",
    change_last_digit: "wrong answer",
    repeat_old_dashboard: "wrong answer",
    drop_row: "wrong answer",
    duplicate_row: "wrong answer",
    reverse_order: "wrong answer",
    understate_staleness: "staleness understated",
    omit_stale_flag: "wrong stale flag",
    backdate_completion: "wrong completion time",
    omit_lagging_site: "wrong lagging sites",
    spread_error: "unexpected outcome",
    accept_conflicting_key: "invalid request not rejected",
    return_stale_rows_to_psql: "stale answer not refused",
    ignore_min_version: "snapshot below min_version",
    ignore_past_version: "snapshot differs from as_of_version",
    lose_query: "acknowledged query lost",
    never_finish_query: "acknowledged query lost",
    change_outcome: "two outcomes for one query",
    replace_false_with_null: "two outcomes for one query",
    lose_connection_after_recovery: "unexpected outcome",
    assign_second_id: "keys and ids are not one to one",
    commit_twice: "two versions for one transaction",
    miscount_bytes: "ledger does not add up",
    reset_ledger: "ledger decreased",
    lose_reported_bytes: "ledger decreased",
}


def select_sample(record: list[Exchange]) -> list[Exchange]:
    """Returns the record with only some of its queries, among them those that the defects need."""
    history = History(record)
    has_shared_clock = history.begin.body["has_shared_clock"]
    # Without a shared clock, a repetition at a past version cannot be checked without its original.
    answers = [answer for answer in history.answers if has_shared_clock or "as_of_version" not in answer.request]
    keys = {answer.read.key for answer in answers[:: len(answers) // SAMPLE_SIZE + 1]}
    kept_texts = (*TABLE_DUMPS[1:], *saved_tables.TABLE_DUMPS, EXCLUSION_SQL, roles.VIEW_SQL, *dashboards.create_page(0)[:1])
    keys.update(answer.read.key for answer in answers if answer.sql in kept_texts)
    keys.add(find_answer(history, " OFFSET ").read.key)
    keys.update(key for outage in history.by_kind["offline_upgrade"] for key in outage.body["query_keys"])
    return [exchange for exchange in record if exchange.key in keys or not re.match(r"[pqr]\d", exchange.key)]


def check_defects(sample: list[Exchange]) -> bool:
    """Returns whether sample passes, and each defect then breaks its rule."""
    history = History(sample)
    has_shared_clock, uses_psql = history.begin.body["has_shared_clock"], history.begin.body["uses_psql"]
    if any(find_violations(history)):
        print("The record has violations without a planted defect")
        return False
    missed_count = 0
    defects = DEFECTS | (OFFLINE_UPGRADE_DEFECTS if history.by_kind["offline_upgrade"] else {})
    for plant_defect, expected_rule in defects.items():
        history = History(copy.deepcopy(sample))
        plant_defect(history)
        missed_count += not report_defect(plant_defect.__name__, history, expected_rule)
    record_defects = availability_defects.DEFECTS | (team_defects.DEFECTS if uses_psql else {})
    record_defects |= version_defects.DEFECTS if uses_psql and has_shared_clock else {}
    for edit_record, expected_rule in record_defects.items():
        edited_sample = copy.deepcopy(sample)
        edit_record(edited_sample, History(edited_sample))
        missed_count += not report_defect(edit_record.__name__, History(edited_sample), expected_rule)
    return missed_count == 0


def report_defect(name: str, history: History, expected_rule: str) -> bool:
    is_caught = any(violation.rule == expected_rule for violation in find_violations(history))
    print("caught" if is_caught else "MISSED", name, f"({expected_rule})", flush=True)
    return is_caught
