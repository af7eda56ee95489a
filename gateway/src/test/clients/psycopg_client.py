"""Checks psycopg 3 against the coordinator that the PG* environment variables name."""
import datetime
import decimal
import uuid

import psycopg

REPEAT_COUNT = 8  # psycopg prepares a statement after 5 executions.
VALUES = (
    7,
    2**40,
    1.5,
    True,
    "it's ü",
    decimal.Decimal("-12345.67890"),
    datetime.date(1999, 12, 31),
    datetime.datetime(2024, 2, 29, 1, 2, 3, 456),
    datetime.datetime(2024, 2, 29, 1, 2, 3, tzinfo=datetime.timezone.utc),
    datetime.timedelta(days=-3, seconds=5),
    uuid.UUID(int=42),
)

with psycopg.connect() as connection:
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for is_binary in (False, True):
        for _ in range(REPEAT_COUNT):
            row = connection.execute("SELECT " + ", ".join(["%s"] * len(VALUES)), VALUES, binary=is_binary).fetchone()
            assert row == VALUES, row
    assert len(notices) == 2 * REPEAT_COUNT, notices
    assert connection.execute("SELECT count(*) FROM items WHERE id = ANY(%s)", [[1, 2, 999]]).fetchone() == (2,)

    try:
        with connection.transaction():
            connection.execute("SELECT * FROM missing")
        raise AssertionError("Expected UndefinedTable")
    except psycopg.errors.UndefinedTable:
        pass

    with connection.cursor(name="item_ids") as cursor:
        cursor.execute("SELECT id FROM items WHERE id > %s ORDER BY id", [10])
        assert [row[0] for row in cursor] == list(range(11, 251))
    connection.rollback()

    with connection.pipeline():
        cursors = [connection.execute("SELECT %s + 1", [index]) for index in range(REPEAT_COUNT)]
    assert [cursor.fetchone()[0] for cursor in cursors] == list(range(1, REPEAT_COUNT + 1))
