"""Writes and reads saved tables.

Two writers share the table targets, so their commits conflict over its files. Each changes only its own rows, one
transaction at a time, and each query reads the rows of one writer. Those rows therefore depend on one sequence number.
"""

import itertools
import random
import re

import model
from client import Client
from queries import draw_dates, draw_exclusion

WRITERS = ("north", "south")
TARGET_COLUMNS = "writer text, target_id integer, tariff_code text, subscriber_id bigint, weight integer NOT NULL"
SCHEMA = f"""
CREATE TABLE targets ({TARGET_COLUMNS}, PRIMARY KEY (writer, target_id));
CREATE TABLE extracts (sequence integer, version bigint, exchange_id integer, event_count bigint, unit_sum bigint);
"""
EXTRACT_WRITER = "extracts"
EXTRACT_COLUMNS = "exchange_id, count(*), sum(units) FROM events GROUP BY exchange_id"
EXTRACT_DUMP = "SELECT * FROM extracts"
TARGET_DUMP = "SELECT * FROM targets s WHERE s.writer = '{}'"
TABLE_DUMPS = (*map(TARGET_DUMP.format, WRITERS), EXTRACT_DUMP)


def find_writer(sql: str) -> str | None:
    """Returns the writer whose saved rows the query reads."""
    match = re.search(r"s\.writer = '(\w+)'", sql)
    return match[1] if match else None


def create_query(generator: random.Random) -> str:
    writer = generator.choice(WRITERS)
    own_rows, dates = f"s.writer = '{writer}'", draw_dates(random.Random(generator.randrange(4)))
    return generator.choice(
        (
            TARGET_DUMP.format(writer),
            f"SELECT count(*), sum(weight), (SELECT max(sequence) FROM batches s WHERE {own_rows}) FROM targets s WHERE {own_rows}",
            "SELECT c.medium, count(*), sum(c.seconds * s.weight) FROM calls c JOIN targets s"
            f" ON s.tariff_code = c.tariff_code WHERE {own_rows} AND {dates} GROUP BY 1",
            "SELECT c.exchange_id, count(*), sum(c.charge) AS total_money FROM calls c"
            f" WHERE c.subscriber_id IN (SELECT s.subscriber_id FROM targets s WHERE {own_rows}) AND {dates} GROUP BY 1",
            "SELECT s.weight, count(*), sum(t.rate) FROM targets s LEFT JOIN tariffs t"
            f" ON t.tariff_code = s.tariff_code WHERE {own_rows} GROUP BY 1",
        )
    )


class SavedTableLoad:
    def __init__(self, client: Client) -> None:
        """Creates the tables."""
        self._client = client
        self._sequences = {writer: itertools.count(1) for writer in (*WRITERS, EXTRACT_WRITER)}
        client.commit_batch(EXTRACT_WRITER, 0, SCHEMA)
        for writer in WRITERS:
            client.commit_batch(writer, 0, "", deletion="FALSE", rows=[])

    def write_targets(self, writer: str, generator: random.Random) -> None:
        """Deletes some or all of the writer's rows, and adds others with INSERT or COPY."""
        sequence = next(self._sequences[writer])
        deletion = generator.choice(("FALSE", "FALSE", "TRUE", *[f"weight % 3 = {generator.randrange(3)}"] * 4))
        rows = [
            [
                writer,
                sequence * 1000 + index,
                model.draw_nullable(generator, generator.choice(model.TARIFF_CODES)),
                model.draw_nullable(generator, model.draw_subscriber_id(generator)),
                generator.randrange(1, 20),
            ]
            for index in range(generator.choice((1, 3, 10, 60)))
        ]
        script = "" if deletion == "FALSE" else f"DELETE FROM targets WHERE writer = '{writer}' AND {deletion};\n"
        if generator.random() < 0.5:
            lines = "".join(",".join(map(model.format_csv_field, row)) + "\n" for row in rows)
            script += f"COPY targets FROM STDIN CSV;\n{lines}\\.\n"
        else:
            script += "INSERT INTO targets VALUES " + ", ".join(f"({', '.join(map(format_literal, row))})" for row in rows)
        self._client.commit_batch(writer, sequence, script, deletion=deletion, rows=rows)

    def save_extract(self, _: random.Random) -> None:
        """Saves an answer with its version. It must have every site, although the session may leave some out."""
        sequence = next(self._sequences[EXTRACT_WRITER])
        script = f"INSERT INTO extracts SELECT {sequence}, snapshot_version(), {EXTRACT_COLUMNS}"
        self._client.commit_batch(EXTRACT_WRITER, sequence, script, unavailable_sites="exclude", accepts_stale=True)

    def start_query(self, generator: random.Random) -> None:
        self._client.start_query(create_query(generator), **draw_exclusion(generator))


def format_literal(value: str | int | None) -> str:
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return "NULL" if value is None else str(value)
