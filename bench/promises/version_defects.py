"""Defects of past versions, swapped tables and an added site. Each edits a record, whose index it gets too."""

from collections.abc import Callable

import model
import saved_tables
from history import Answer, History
from queries import EVENT_SQL
from record import STALE_CODE, Exchange
from team_defects import WRITER, list_answers, list_saved_dumps

SWAPPED_DUMP = saved_tables.create_dump(saved_tables.SWAP_WRITER)


def copy_rows(source: Answer, target: Answer) -> None:
    target.read.reply |= {"rows": source.read.reply["rows"], "row_count": source.read.reply["row_count"]}


def backdate_saved_commit(_: list[Exchange], history: History) -> None:
    """The transaction that an instant has as its latest now starts a second after that instant."""
    answer = list_saved_dumps(history, is_past=True)[-1]
    sequence = answer.scopes[0].sequence
    for batch in history.by_kind["batch"]:
        if batch.key == WRITER and batch.body["sequence"] >= sequence:
            batch.start, batch.end = (max(time, answer.version / 1e6 + 1) for time in (batch.start, batch.end))


def show_present_rows_in_the_past(_: list[Exchange], history: History) -> None:
    copy_rows(list_saved_dumps(history)[-1], list_saved_dumps(history, is_past=True)[0])


def refuse_past_version(record: list[Exchange], history: History) -> None:
    record[:] = [each for each in record if not each.key.startswith("roll_back") and each.kind != "site_change"]
    list_saved_dumps(history, is_past=True)[0].read.reply |= {"state": "failed", "error": {"code": STALE_CODE}}


def refuse_past_version_of_other_source(record: list[Exchange], history: History) -> None:
    """A site has been recovered since, but the query reads only a saved table."""
    refuse_past_version(record, history)
    end_time = list_saved_dumps(history, is_past=True)[0].read.end
    record[:] = [each for each in record if each.kind not in ("fault", "recovery")]
    record += [Exchange("fault", "site-1", "roll_back store", start=0), Exchange("recovery", end=end_time)]


def refuse_version_from_before_addition(record: list[Exchange], history: History) -> None:
    """A site has been both added and removed since, so the version does not have it."""
    answer = next(each for each in history.answers if "as_of_version" in each.request and each.sql == EVENT_SQL)
    record[:] = [each for each in record if each.kind not in ("fault", "recovery", "site_change")]
    for change_time in (answer.version / 1e6 + 0.1, answer.version / 1e6 + 0.15):
        record += [Exchange(kind, start=change_time, end=change_time) for kind in ("fault", "site_change", "recovery")]
    answer.read.reply |= {"state": "failed", "error": {"code": STALE_CODE}}


def read_table_from_before_swap(_: list[Exchange], history: History) -> None:
    first, *_, last = list_answers(history, SWAPPED_DUMP)
    copy_rows(first, last)


def read_swapped_columns_by_position(_: list[Exchange], history: History) -> None:
    for row in list_answers(history, SWAPPED_DUMP)[-1].read.reply["rows"]:
        row[1], row[4] = row[4], row[1]


def omit_added_site(record: list[Exchange], history: History) -> None:
    """The opposite of the true last change has happened since."""
    version_time = list_answers(history, "SELECT * FROM events")[-1].version / 1e6
    times = {"start": version_time - 2, "end": version_time - 1}
    kept = [each for each in record if each.kind not in ("fault", "recovery", "site_change")]
    has_site = history.find_memberships(version_time, version_time)[0] != set(model.SITE_IDS)
    record[:] = kept if has_site else [*kept, *(Exchange(kind, **times) for kind in ("fault", "site_change", "recovery"))]


def give_version_two_site_sets(record: list[Exchange], history: History) -> None:
    """One change of the sites lasts for the whole run, so each answer is exact by itself."""
    answer = list_answers(history, "SELECT * FROM events")[-1]
    record[:] = [each for each in record if each.kind not in ("fault", "recovery", "site_change")]
    record += [Exchange(kind, start=0, end=history.end_time) for kind in ("fault", "site_change", "recovery")]
    added_row = [None if value is None else str(value) for value in model.create_event(model.ADDED_SITE_ID, 0, "commit").values()]
    rows = [row for row in answer.read.reply["rows"] if row != added_row]
    rows += [added_row] if len(rows) == answer.read.reply["row_count"] else []
    for each in (history.acknowledgements[answer.read.key], answer.read):
        reply = each.reply | {"rows": rows, "row_count": len(rows)}
        record.append(Exchange(**vars(each) | {"key": "q0", "reply": reply}))


DEFECTS: dict[Callable[[list[Exchange], History], None], str] = {
    backdate_saved_commit: "wrong answer",
    show_present_rows_in_the_past: "wrong answer",
    refuse_past_version: "unexpected outcome",
    refuse_past_version_of_other_source: "unexpected outcome",
    refuse_version_from_before_addition: "unexpected outcome",
    read_table_from_before_swap: "wrong answer",
    read_swapped_columns_by_position: "wrong answer",
    omit_added_site: "wrong answer",
    give_version_two_site_sets: "two sets of sites for one version",
}
