"""Writes and reads saved tables.

Two writers share the table targets, so their commits conflict over its files. Each changes only its own rows, one
transaction at a time, and each query reads the rows of one writer. Those rows therefore depend on one sequence number.
A third writer has the table quotas, which it replaces by renaming others, whose columns have another order.
"""

import itertools
import random
import re
import time
from typing import Any

import model
from client import Client
from queries import EVENT_SQL, draw_dates, draw_exclusion

WRITERS = ("north", "south")
SWAP_WRITER = "west"
ALL_WRITERS = (*WRITERS, SWAP_WRITER)
TARGET_COLUMNS = "writer text, target_id integer, tariff_code text, subscriber_id bigint, weight integer NOT NULL"
COLUMN_NAMES = "writer, target_id, tariff_code, subscriber_id, weight"
SCHEMA = f"""
CREATE TABLE targets ({TARGET_COLUMNS}, PRIMARY KEY (writer, target_id));
CREATE TABLE quotas ({TARGET_COLUMNS});
CREATE TABLE spare_quotas ({", ".join(reversed(TARGET_COLUMNS.split(", ")))});
CREATE TABLE extracts (sequence integer, version bigint, exchange_id integer, event_count bigint, unit_sum bigint);
"""
PAST_MARGIN_S = 0.2
EXTRACT_WRITER = "extracts"
EXTRACT_COLUMNS = "exchange_id, count(*), sum(units) FROM events GROUP BY exchange_id"
EXTRACT_DUMP = "SELECT * FROM extracts"
# Each follows the statements that fill next_quotas.
REPLACEMENT = "DROP TABLE quotas; ALTER TABLE next_quotas RENAME TO quotas"
ROTATION = "ALTER TABLE quotas RENAME TO spare_quotas; ALTER TABLE next_quotas RENAME TO quotas"


def create_dump(writer: str) -> str:
    selection = f"{COLUMN_NAMES} FROM quotas" if writer == SWAP_WRITER else "* FROM targets"
    return f"SELECT {selection} s WHERE s.writer = '{writer}'"


TABLE_DUMPS = (*map(create_dump, ALL_WRITERS), EXTRACT_DUMP)


def find_writer(sql: str) -> str | None:
    """Returns the writer whose saved rows the query reads."""
    match = re.search(r"s\.writer = '(\w+)'", sql)
    return match[1] if match else None


def create_query(generator: random.Random, writer: str) -> str:
    table = "quotas" if writer == SWAP_WRITER else "targets"
    own_rows, dates = f"s.writer = '{writer}'", draw_dates(random.Random(generator.randrange(4)))
    return generator.choice(
        (
            create_dump(writer),
            f"SELECT count(*), sum(weight), (SELECT max(sequence) FROM batches s WHERE {own_rows}) FROM {table} s WHERE {own_rows}",
            f"SELECT c.medium, count(*), sum(c.seconds * s.weight) FROM calls c JOIN {table} s"
            f" ON s.tariff_code = c.tariff_code WHERE {own_rows} AND {dates} GROUP BY 1",
            "SELECT c.exchange_id, count(*), sum(c.charge) AS total_money FROM calls c"
            f" WHERE c.subscriber_id IN (SELECT s.subscriber_id FROM {table} s WHERE {own_rows}) AND {dates} GROUP BY 1",
            f"SELECT s.weight, count(*), sum(t.rate) FROM {table} s LEFT JOIN tariffs t"
            f" ON t.tariff_code = s.tariff_code WHERE {own_rows} GROUP BY 1",
        )
    )


def draw_changes(generator: random.Random, writer: str, sequence: int) -> tuple[str, list[list[Any]]]:
    """Returns the condition of the rows to delete, and the rows to add."""
    deletion = generator.choice(("FALSE", "FALSE", "TRUE", *[f"weight % 3 = {generator.randrange(3)}"] * 4))
    return deletion, [
        [
            writer,
            sequence * 1000 + index,
            model.draw_nullable(generator, generator.choice(model.TARIFF_CODES)),
            model.draw_nullable(generator, model.draw_subscriber_id(generator)),
            generator.randrange(1, 20),
        ]
        for index in range(generator.choice((1, 3, 10, 60)))
    ]


class SavedTableLoad:
    def __init__(self, client: Client) -> None:
        """Creates the tables."""
        self._client = client
        self._sequences = {writer: itertools.count(1) for writer in (*ALL_WRITERS, EXTRACT_WRITER)}
        client.commit_batch(EXTRACT_WRITER, 0, SCHEMA)
        for writer in ALL_WRITERS:
            client.commit_batch(writer, 0, "", deletion="FALSE", rows=[])
        self._creation_time = time.time()

    def write_targets(self, writer: str, generator: random.Random) -> None:
        """Deletes some or all of the writer's rows, and adds others with INSERT or COPY."""
        sequence = next(self._sequences[writer])
        deletion, rows = draw_changes(generator, writer, sequence)
        script = "" if deletion == "FALSE" else f"DELETE FROM targets WHERE writer = '{writer}' AND {deletion};\n"
        if generator.random() < 0.5:
            lines = "".join(",".join(map(model.format_csv_field, row)) + "\n" for row in rows)
            script += f"COPY targets FROM STDIN CSV;\n{lines}\\.\n"
        else:
            script += f"INSERT INTO targets VALUES {format_rows(rows)}"
        self._client.commit_batch(writer, sequence, script, deletion=deletion, rows=rows)

    def write_quotas(self, generator: random.Random) -> None:
        """Changes the rows in their table, in a new one that replaces it, or in the spare one that is swapped with it."""
        sequence = next(self._sequences[SWAP_WRITER])
        deletion, rows = draw_changes(generator, SWAP_WRITER, sequence)
        insertion = f"({COLUMN_NAMES}) VALUES {format_rows(rows)}"
        filling = f"INSERT INTO next_quotas ({COLUMN_NAMES}) SELECT {COLUMN_NAMES} FROM quotas WHERE NOT ({deletion});"
        filling += f" INSERT INTO next_quotas {insertion};"
        columns = ", ".join(generator.sample(TARGET_COLUMNS.split(", "), 5))
        script = generator.choice(
            (
                f"DELETE FROM quotas WHERE {deletion}; INSERT INTO quotas {insertion}",
                f"CREATE TABLE next_quotas ({columns}); {filling} {REPLACEMENT}",
                f"TRUNCATE spare_quotas; ALTER TABLE spare_quotas RENAME TO next_quotas; {filling} {ROTATION}",
            )
        )
        self._client.commit_batch(SWAP_WRITER, sequence, script, deletion=deletion, rows=rows, is_swap="RENAME" in script)

    def save_extract(self, _: random.Random) -> None:
        """Saves an answer with its version. It must have every site, although the session may leave some out."""
        sequence = next(self._sequences[EXTRACT_WRITER])
        script = f"INSERT INTO extracts SELECT {sequence}, snapshot_version(), {EXTRACT_COLUMNS}"
        self._client.commit_batch(EXTRACT_WRITER, sequence, script, unavailable_sites="exclude", accepts_stale=True)

    def start_query(self, generator: random.Random) -> None:
        self._client.start_query(create_query(generator, generator.choice(WRITERS)), **draw_exclusion(generator))

    def start_swapped_query(self, generator: random.Random) -> None:
        self._client.start_query(create_query(generator, SWAP_WRITER), **draw_exclusion(generator))

    def start_past_query(self, generator: random.Random) -> None:
        """Reads an instant that need not be any answer's version, so the nodes must have the client's clock."""
        min_time, max_time = self._creation_time + PAST_MARGIN_S, time.time() - PAST_MARGIN_S
        if min_time < max_time:
            instant = max_time - (max_time - min_time) * generator.random() ** 3
            writer = generator.choice(ALL_WRITERS)
            sql = generator.choice((create_dump(writer), create_query(generator, writer), EVENT_SQL))
            self._client.start_query(sql, as_of_version=round(instant * 1e6))


def format_rows(rows: list[list[Any]]) -> str:
    return ", ".join(f"({', '.join(map(format_literal, row))})" for row in rows)


def format_literal(value: str | int | None) -> str:
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return "NULL" if value is None else str(value)
