"""Computes expected answers in SQLite, from the initial rows and the acknowledged transactions."""

import re
import sqlite3
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import model
import roles
import saved_tables
from changes import create_upsert

TextRows = list[list[str | None]]

# SQLite has no exact decimals, so money is stored in cents. These rules translate the rest of the dialect.
REWRITES = (
    (r"\b(\d+)\.(\d\d)\b", r"\1\2"),
    (r"extract\(hour FROM ([\w.]+)\)", r"CAST(substr(\1, 12, 2) AS integer)"),
    (r"extract\(month FROM ([\w.]+)\)", r"CAST(substr(\1, 6, 2) AS integer)"),
    (r"DISTINCT \(([\w.]+), ([\w.]+)\)", r"DISTINCT \1 || '/' || \2"),
    (r"sum\(c\.payload_bytes\)", "sum_exactly(c.payload_bytes)"),
    (r"percentile_disc\(0\.5\) WITHIN GROUP \(ORDER BY ([\w.]+)\)", r"lower_median(\1)"),
)


@dataclass(frozen=True)
class Scope:
    """What a query sees: the rows of some sites, and the saved rows after a writer's transaction with some sequence number."""

    site_ids: tuple[int, ...]
    excluded_site_ids: tuple[int, ...] = ()
    sequence: int = 0


class ValueCollector:
    """The base of aggregates over the values that are not NULL."""

    def __init__(self) -> None:
        self.values: list[int] = []

    def step(self, value: int | None) -> None:
        if value is not None:
            self.values.append(value)


class ExactSum(ValueCollector):
    """Returns text, since the sum can exceed 64 bits."""

    def finalize(self) -> str | None:
        return str(sum(self.values)) if self.values else None


class LowerMedian(ValueCollector):
    def finalize(self) -> int | None:
        return sorted(self.values)[(len(self.values) - 1) // 2] if self.values else None


class Oracle:
    """Holds the rows of all sites at one version."""

    def __init__(self, scale: int) -> None:
        self._database = sqlite3.connect(":memory:")
        self._database.executescript(
            model.SCHEMA + "PRAGMA case_sensitive_like = ON; CREATE INDEX by_handover ON events (handover_id);"
            " CREATE INDEX by_subscriber ON calls (subscriber_id); CREATE INDEX by_session ON calls (session_id);"
        )
        self._database.executescript(
            f"{roles.SAVED_TABLE} CREATE TABLE batches (writer, sequence);"
            f" CREATE TABLE targets ({saved_tables.TARGET_COLUMNS}, first_sequence, end_sequence);"
        )
        aggregates: dict[str, Any] = {"sum_exactly": ExactSum, "lower_median": LowerMedian}
        for name, aggregate in aggregates.items():
            self._database.create_aggregate(name, 1, aggregate)
        for _, table, rows in model.create_initial_rows(scale):
            self.apply_changes([create_upsert(table, row) for row in rows])
        self._database.execute("ANALYZE")

    def apply_changes(self, changes: list[model.Row]) -> None:
        for change in changes:
            table, row = change["table"], change["row"]
            if change["operation"] == "upsert":
                sql = f"REPLACE INTO {table} ({', '.join(row)}) VALUES ({', '.join('?' * len(row))})"
            else:
                sql = f"DELETE FROM {table} WHERE {' AND '.join(f'{name} = ?' for name in row)}"
            values = [
                int(Decimal(value) * 100) if name in model.MONEY_COLUMNS and value is not None else value
                for name, value in row.items()
            ]
            self._database.execute(sql, values)

    def apply_batch(self, writer: str, sequence: int, deletion: str, rows: list[list[Any]]) -> None:
        """Keeps the deleted rows, with the sequence numbers at which they exist."""
        self._database.execute("INSERT INTO batches VALUES (?, ?)", (writer, sequence))
        sql = f"UPDATE targets SET end_sequence = ? WHERE writer = ? AND end_sequence IS NULL AND {deletion}"
        self._database.execute(sql, (sequence, writer))
        self._database.executemany(f"INSERT INTO targets VALUES (?, ?, ?, ?, ?, {sequence}, NULL)", rows)

    def run_query(self, sql: str, scope: Scope) -> TextRows:
        """Returns the rows in PostgreSQL's text format."""
        # The unary plus keeps SQLite from choosing the primary key over a more selective index.
        site_filter = f"+exchange_id IN ({', '.join(map(str, scope.site_ids))})"
        saved_rows = (
            f"SELECT {saved_tables.COLUMN_NAMES} FROM main.targets"
            f" WHERE first_sequence <= {scope.sequence} AND coalesce(end_sequence > {scope.sequence}, TRUE)"
        )
        definitions = {table: f"SELECT * FROM main.{table} WHERE {site_filter}" for table in model.SITE_TABLES} | {
            "video_calls": roles.VIEW_DEFINITION,
            "batches": f"SELECT * FROM main.batches WHERE sequence <= {scope.sequence}",
            "targets": saved_rows,
            "quotas": saved_rows,
        }
        sql = f"WITH {', '.join(f'{name} AS NOT MATERIALIZED ({query})' for name, query in definitions.items())} {sql}"
        sql = sql.replace("excluded_sites()", f"'{{{','.join(map(str, scope.excluded_site_ids))}}}'")
        for pattern, replacement in REWRITES:
            sql = re.sub(pattern, replacement, sql)
        cursor = self._database.execute(sql)
        formatters = [model.format_money if column[0].endswith("_money") else str for column in cursor.description]
        return [
            [None if value is None else formatter(value) for formatter, value in zip(formatters, row)] for row in cursor
        ]
