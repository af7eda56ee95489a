"""Compares every answer with the oracle, and applies the rules that depend on which of its scopes it has."""

import itertools
import os
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial

import model
import saved_tables
from fast_paths import EXPLAIN_PREFIX
from history import Answer, History, Violation, get_commit_version
from oracle import Oracle, Scope, TextRows
from queries import is_ordered
from record import Exchange

CUT_OFF_TIMEOUT_S = 30


def check_rows(history: History) -> Iterator[Violation]:
    answers = []
    for answer in history.answers + history.postgres_answers:
        if not answer.scopes:
            yield Violation("read without the right", answer.read, answer.sql)
        elif answer.sql == saved_tables.EXTRACT_DUMP:
            answers += split_extracts(history, answer)
        elif not answer.sql.startswith(EXPLAIN_PREFIX):
            answers.append(answer)
    exact_answers = []
    for answer, differences in compare_in_parallel(history, answers):
        if scopes := tuple(scope for scope, difference in zip(answer.scopes, differences) if difference is None):
            exact_answers.append(replace(answer, scopes=scopes))
        else:
            yield Violation("wrong answer", answer.read, f"{differences[-1]}, sql={answer.sql}, scopes={answer.scopes}")
    yield from check_saved_versions(exact_answers)
    yield from check_site_sets(exact_answers)
    yield from check_stored_results(history, exact_answers)


def split_extracts(history: History, dump: Answer) -> Iterator[Answer]:
    """Returns each saved extract as an answer over all sites. A lost one has no rows."""
    rows_by_sequence = defaultdict(list)
    for sequence, *row in dump.read.reply["rows"]:
        rows_by_sequence[int(sequence)].append(row)
    for sequence in {*history.batches[saved_tables.EXTRACT_WRITER].attempts, *rows_by_sequence} - {0}:
        rows = rows_by_sequence[sequence]
        reply = {"snapshot_version": rows[0][0] if rows else 0, "rows": [row[1:] for row in rows], "row_count": len(rows)}
        read = replace(dump.read, key=f"extract {sequence}", reply=reply)
        attempts = history.batches[saved_tables.EXTRACT_WRITER].attempts.get(sequence, [dump.read])
        site_sets = history.find_memberships(min(attempts[0].start, int(reply["snapshot_version"]) / 1e6), attempts[-1].end)
        scopes = tuple(Scope(tuple(sorted(site_ids))) for site_ids in site_sets)
        yield Answer({"sql": f"SELECT {saved_tables.EXTRACT_COLUMNS}"}, dump.submit_time, read, scopes)


def check_saved_versions(answers: list[Answer]) -> Iterator[Violation]:
    """A version has one state of a saved table, and a later version has no earlier state."""
    for writer in saved_tables.ALL_WRITERS:
        reads = sorted((each for each in answers if saved_tables.find_writer(each.sql) == writer), key=lambda each: each.version)
        min_sequence = 0
        for version, group in itertools.groupby(reads, lambda answer: answer.version):
            sequences_by_key = {answer.read.key: {scope.sequence for scope in answer.scopes} for answer in group}
            sequences = [each for each in set.intersection(*sequences_by_key.values()) if each >= min_sequence]
            if not sequences:
                read = next(answer.read for answer in reads if answer.version == version)
                yield Violation("saved rows do not follow versions", read, f"{version=}, {min_sequence=}, {sequences_by_key}")
            min_sequence = min(sequences, default=min_sequence)


def check_site_sets(answers: list[Answer]) -> Iterator[Violation]:
    """The operator's answers at one version either all have the added site, or all lack it."""
    memberships_by_version: dict[int, set[bool]] = defaultdict(lambda: {False, True})
    for answer in answers:
        if answer.read.kind != "role_query" and model.ADDED_SITE_ID not in answer.excluded_site_ids:
            memberships = {model.ADDED_SITE_ID in scope.site_ids for scope in answer.scopes}
            if memberships.isdisjoint(memberships_by_version[answer.version]):
                yield Violation("two sets of sites for one version", answer.read, f"version={answer.version}, sql={answer.sql}")
            else:
                memberships_by_version[answer.version] &= memberships


def check_stored_results(history: History, answers: list[Answer]) -> Iterator[Violation]:
    """A user reads a stored result only while its rights cover that result's columns and sites.

    A coordinator that is cut off may not know of a revocation for CUT_OFF_TIMEOUT_S.
    """
    answers_by_key = {answer.read.key: answer for answer in answers}
    for read in history.by_kind["role_reread"]:
        partitions = history.find_markers("partition", read.start, read.end)
        if any(each.node == read.node and read.start < each.start + CUT_OFF_TIMEOUT_S for each in partitions):
            continue
        if read.status == 200 and read.reply["has_rows"] and (answer := answers_by_key.get(read.key)):
            granted_sets = [rights.find_sites(answer.sql) for rights in history.find_rights(read.start, read.end)]
            needed_sets = [replace(answer, scopes=(scope,)).find_read_sites() - {0} for scope in answer.scopes]
            if not any(granted is not None and needed <= granted for granted in granted_sets for needed in needed_sets):
                yield Violation("read without the right", read, f"{granted_sets=}, {needed_sets=}, sql={answer.sql}")


def compare_in_parallel(history: History, answers: list[Answer]) -> Iterator[tuple[Answer, list[str | None]]]:
    """Divides the answers among processes, each with its own oracle."""
    worker_count = min(len(os.sched_getaffinity(0)), len(answers) // 100 + 1)
    shares: list[list[Answer]] = [[] for _ in range(worker_count)]
    for answer in sorted(answers, key=lambda answer: answer.version):
        shares[hash((answer.version, answer.sql)) % worker_count].append(answer)
    batches = {writer: history.batches[writer].effects for writer in saved_tables.ALL_WRITERS}
    with ProcessPoolExecutor(worker_count) as executor:
        compare = partial(compare_answers, history.begin.body["scale"], history.ordered_commits, batches)
        for share, differences in zip(shares, executor.map(compare, shares)):
            yield from zip(share, differences)


def compare_answers(
    scale: int, commits: list[Exchange], batches: dict[str, list[model.Row]], answers: list[Answer]
) -> list[list[str | None]]:
    """Returns each answer's difference from each of its scopes. commits and answers are in version order."""
    oracle = Oracle(scale)
    for writer, effects in batches.items():
        for batch in effects:
            oracle.apply_batch(writer, batch["sequence"], batch["deletion"], batch["rows"])
    differences = []
    commit_index = 0
    for version, group in itertools.groupby(answers, lambda answer: answer.version):
        while commit_index < len(commits) and get_commit_version(commits[commit_index]) <= version:
            oracle.apply_changes(commits[commit_index].body["changes"])
            commit_index += 1
        run_query = cache(oracle.run_query)
        differences += [[describe_difference(each, run_query(each.sql, scope)) for scope in each.scopes] for each in group]
    return differences


def describe_difference(answer: Answer, expected_rows: TextRows) -> str | None:
    rows = answer.read.reply["rows"]
    actual, expected = Counter(map(tuple, rows)), Counter(map(tuple, expected_rows))
    if actual != expected:
        return f"version={answer.version}, extra={list(actual - expected)[:3]}, missing={list(expected - actual)[:3]}"
    if is_ordered(answer.sql) and rows != expected_rows:
        return f"order={rows}, expected_order={expected_rows}"
    if answer.read.reply["row_count"] != len(rows):
        return f"row_count={answer.read.reply['row_count']}, received_count={len(rows)}"
    return None
