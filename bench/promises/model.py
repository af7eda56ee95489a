"""A telephone network: the schema and the initial rows. Each exchange is a site."""

import random
from collections.abc import Iterator
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

Row = dict[str, Any]

SCHEMA = """\
CREATE TABLE exchanges (exchange_id integer PRIMARY KEY, zone text, tier integer NOT NULL);
CREATE TABLE carriers (carrier_id integer PRIMARY KEY, country text NOT NULL);
CREATE TABLE tariffs (tariff_code text PRIMARY KEY, family text, rate integer NOT NULL, carrier_id integer);
CREATE TABLE calls (
  exchange_id integer, session_id bigint, leg smallint, call_date date NOT NULL, started_at timestamp NOT NULL,
  tariff_code text, subscriber_id bigint, destination text, medium text NOT NULL, is_roaming boolean,
  seconds integer NOT NULL, charge numeric(16,2), payload_bytes bigint, PRIMARY KEY (exchange_id, session_id, leg));
CREATE TABLE accounts (
  exchange_id integer, subscriber_id bigint, status text, balance numeric(16,2) NOT NULL,
  PRIMARY KEY (exchange_id, subscriber_id));
CREATE TABLE events (
  exchange_id integer, event_id integer, kind text NOT NULL, handover_id integer, units integer NOT NULL,
  PRIMARY KEY (exchange_id, event_id));
"""
REFERENCE_TABLES = ("exchanges", "carriers", "tariffs")
SITE_TABLES = ("calls", "accounts", "events")
MONEY_COLUMNS = ("charge", "balance")
SCHEMA_SETTINGS = {f"site_column.{table}": "exchange_id" for table in SITE_TABLES}

# The sessions of each exchange at scale 1. The last is too small for base aggregates.
SESSION_COUNTS = {1: 5000, 2: 2500, 3: 1500, 7: 150}
SITE_IDS = tuple(SESSION_COUNTS)
OVERFLOW_SITE_ID = 2
# The membership faults add and remove this exchange, which commits nothing.
ADDED_SITE_ID = 9
ADDED_SESSION_COUNT = 800
ADDED_SITE_DIRECTORY = "added-site"
MAX_LEG_COUNT = 3
# The days contain a whole period of four weeks, and partial ones.
DAY_COUNT = 48
SUBSCRIBER_COUNT = 900
CARRIER_COUNT = 8
TARIFF_CODES = ("", "it's", "Ünï", "t1 ", "T1", *(f"t{index}" for index in range(45)))
FAMILIES = (None, "basic", "Basic", "business", "flat", "日本")
ZONES = (None, "east", "north", "west")
MEDIA = ("voice", "voice", "video", "fax")
STATUSES = (None, "active", "active", "barred", "closed")


def format_date(day_index: int) -> str:
    """Day 0 is shortly before a leap day."""
    return (date(2024, 2, 18) + timedelta(day_index)).isoformat()


def format_money(cents: int) -> str:
    return str(Decimal(cents).scaleb(-2))


def draw_skewed(generator: random.Random, count: int) -> int:
    return int(count * generator.random() ** 3)


def draw_nullable(generator: random.Random, value: Any) -> Any:
    return None if generator.random() < 0.06 else value


def draw_subscriber_id(generator: random.Random) -> int:
    """Ids are dense around 0, and sparse beyond 32 bits."""
    index = draw_skewed(generator, SUBSCRIBER_COUNT)
    return index - 20 if index % 7 else index * 10**13


def draw_destination(generator: random.Random, site_id: int) -> str:
    """Half of the calls share their busiest destinations with the other exchanges."""
    index = (draw_skewed(generator, 400) + generator.choice((0, site_id * 37))) % 400
    return {2: "", 5: 'o\'hare, "b"', 9: "Zürich\\", 11: "x" * 300}.get(index, f"+{index}")


def create_call(generator: random.Random, site_id: int, session_id: int, leg: int) -> Row:
    """The session determines the date and the medium. Few distinct charges make ties frequent."""
    call_date = format_date(session_id % DAY_COUNT)
    cents = generator.choice((0, 100, 100, 250, -100, generator.randrange(-3000, 9000)))
    if generator.random() < 0.0005:
        cents = generator.choice((-1, 1)) * generator.randrange(10**13)
    payload_limit = 2**63 - 1 if site_id == OVERFLOW_SITE_ID else 2**44
    return {
        "exchange_id": site_id,
        "session_id": session_id,
        "leg": leg,
        "call_date": call_date,
        "started_at": f"{call_date} {generator.randrange(24):02}:{generator.randrange(60):02}:00",
        "tariff_code": draw_nullable(generator, TARIFF_CODES[draw_skewed(generator, len(TARIFF_CODES))]),
        "subscriber_id": draw_nullable(generator, draw_subscriber_id(generator)),
        "destination": draw_nullable(generator, draw_destination(generator, site_id)),
        "medium": MEDIA[session_id // DAY_COUNT % len(MEDIA)],
        "is_roaming": draw_nullable(generator, generator.random() < 0.2),
        "seconds": generator.randrange(-5, 120),
        "charge": draw_nullable(generator, format_money(cents)),
        "payload_bytes": draw_nullable(generator, generator.randrange(-payload_limit // 4, payload_limit)),
    }


def create_account(generator: random.Random, site_id: int, subscriber_id: int) -> Row:
    return {
        "exchange_id": site_id,
        "subscriber_id": subscriber_id,
        "status": generator.choice(STATUSES),
        "balance": format_money(generator.randrange(-5000, 20000)),
    }


def create_tariff(generator: random.Random, tariff_code: str) -> Row:
    return {
        "tariff_code": tariff_code,
        "family": generator.choice(FAMILIES),
        "rate": generator.randrange(-2, 12),
        "carrier_id": draw_nullable(generator, generator.randrange(CARRIER_COUNT + 1)),
    }


def create_carrier(generator: random.Random, carrier_id: int) -> Row:
    return {"carrier_id": carrier_id, "country": generator.choice(("CH", "JP", "KE"))}


def create_exchange(generator: random.Random, site_id: int) -> Row:
    return {"exchange_id": site_id, "zone": generator.choice(ZONES), "tier": generator.randrange(3)}


def create_event(site_id: int, event_id: int, kind: str, handover_id: int | None = None) -> Row:
    return {
        "exchange_id": site_id,
        "event_id": event_id,
        "kind": kind,
        "handover_id": handover_id,
        "units": event_id * 7919 % 1000 + 1,
    }


def create_initial_rows(scale: int) -> Iterator[tuple[int, str, list[Row]]]:
    """Yields the site id, the table name and the rows of each import file."""
    generator = random.Random(1)
    yield 0, "exchanges", [create_exchange(generator, site_id) for site_id in SITE_IDS]
    yield 0, "carriers", [create_carrier(generator, index) for index in range(CARRIER_COUNT)]
    yield 0, "tariffs", [create_tariff(generator, code) for code in TARIFF_CODES[:-3]]
    for site_id, session_count in (*SESSION_COUNTS.items(), (ADDED_SITE_ID, ADDED_SESSION_COUNT)):
        calls = [
            create_call(generator, site_id, session_id, leg)
            for session_id in range(session_count * scale)
            for leg in range(generator.randint(1, MAX_LEG_COUNT))
        ]
        yield site_id, "calls", calls
        subscriber_ids = sorted({draw_subscriber_id(generator) for _ in range(SUBSCRIBER_COUNT)})
        yield site_id, "accounts", [create_account(generator, site_id, key) for key in subscriber_ids]
        yield site_id, "events", [create_event(site_id, 0, "commit")]


def write_data(directory: Path, scale: int) -> None:
    """Writes schema.sql and data/site_<id>/<table>.csv. The added site has its own directory."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "schema.sql").write_text(SCHEMA)
    for site_id, table, rows in create_initial_rows(scale):
        path = directory / (ADDED_SITE_DIRECTORY if site_id == ADDED_SITE_ID else f"data/site_{site_id}") / f"{table}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        lines = [",".join(rows[0]), *(",".join(map(format_csv_field, row.values())) for row in rows)]
        path.write_text("\n".join(lines) + "\n", encoding="utf-8")


def format_csv_field(value: Any) -> str:
    """The csv module of Python 3.11 cannot tell NULL from empty text."""
    if isinstance(value, str):
        return '"' + value.replace('"', '""') + '"'
    return "" if value is None else str(value)
