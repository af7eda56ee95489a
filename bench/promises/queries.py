"""Random queries over the model.

The oracle relies on three conventions: a result column whose name ends in _money has two decimals, a literal with two
decimals is money, and a query that ends in LIMIT or OFFSET has a total order.
"""

import random
import re

import model

EVENT_SQL = "SELECT kind, count(*), sum(units) FROM events GROUP BY kind"
EXCLUSION_SQL = "SELECT excluded_sites(), count(*), sum(units) FROM events"
# Some calls last 0 seconds. Its scan and its keys are those of many other queries.
FAILING_SQL = "SELECT c.medium, count(*), sum(100 / c.seconds) FROM calls c GROUP BY c.medium"
TABLE_DUMPS = (
    "SELECT exchange_id, session_id, leg, call_date, started_at, tariff_code, subscriber_id, destination, medium,"
    " CASE WHEN is_roaming THEN 1 WHEN NOT is_roaming THEN 0 END, seconds, charge AS charge_money, payload_bytes"
    " FROM calls",
    "SELECT exchange_id, subscriber_id, status, balance AS balance_money FROM accounts",
    *(f"SELECT * FROM {table}" for table in ("events", *model.REFERENCE_TABLES)),
)

TARIFF_JOIN = "JOIN tariffs t ON t.tariff_code = c.tariff_code"
CARRIER_JOIN = f"{TARIFF_JOIN} JOIN carriers r ON r.carrier_id = t.carrier_id"
EXCHANGE_JOIN = "JOIN exchanges x ON x.exchange_id = c.exchange_id"
ACCOUNT_JOIN = "JOIN accounts a ON a.exchange_id = c.exchange_id AND a.subscriber_id = c.subscriber_id"

# Each source has its joins, and the keys and conditions that these add.
SOURCES: tuple[tuple[str, tuple[str, ...], tuple[str, ...]], ...] = (
    *[("", (), ())] * 4,
    (TARIFF_JOIN, ("t.family", "t.rate", "t.carrier_id"), ("t.family = 'basic'", "t.rate > 5", "t.family IS NULL")),
    (f"LEFT {TARIFF_JOIN}", ("t.family", "coalesce(t.rate, -9)"), ("t.rate IS NULL", "t.family LIKE 'b%'")),
    (CARRIER_JOIN, ("r.country", "t.family"), ("r.country <> 'JP'", "(r.country = 'CH' OR c.seconds > 100)")),
    (EXCHANGE_JOIN, ("x.zone", "x.tier"), ("x.zone = 'north'", "x.tier > 0")),
    (f"{EXCHANGE_JOIN} {TARIFF_JOIN}", ("x.zone", "t.family", "x.tier + t.rate"), ("x.zone <> 'east'",)),
    (ACCOUNT_JOIN, ("a.status",), ("a.balance < 0.00", "a.status = 'active'")),
    (f"LEFT {ACCOUNT_JOIN}", ("a.status",), ("a.balance IS NULL",)),
)
REFERENCE_SOURCES = tuple(source for source in SOURCES[3:] if ACCOUNT_JOIN not in source[0])
KEYS = (
    "c.exchange_id",
    "c.call_date",
    "c.medium",
    "c.tariff_code",
    "extract(hour FROM c.started_at)",
    "extract(month FROM c.call_date)",
    "CASE WHEN c.is_roaming THEN 'roaming' WHEN NOT c.is_roaming THEN 'home' END",
)
CONDITIONS = (
    "c.medium = 'voice'",
    "c.charge < 0.00",
    "c.charge >= 2.50",
    "c.seconds > 0",
    "c.subscriber_id IS NOT NULL",
    "NOT c.is_roaming",
    "c.tariff_code IN ('', 'it''s', 't1', 't7')",
    "c.tariff_code NOT IN ('Ünï', 'T1')",
    "c.seconds > 500",
    "(c.is_roaming OR c.charge IS NULL)",
    "NOT (c.charge > 0.00 AND c.tariff_code = 't0')",
    "c.call_date NOT IN ('2024-02-29', '2024-03-11')",
)
ADDITIVE_MEASURES = (
    "count(*)",
    "count(c.subscriber_id)",
    "count(c.charge)",
    "sum(c.seconds)",
    "sum(c.charge) AS total_money",
    "sum(c.charge) FILTER (WHERE c.charge < 0.00) AS refund_money",
    "sum(CASE WHEN c.medium = 'fax' THEN c.seconds ELSE 0 END)",
)
OTHER_MEASURES = (
    "sum(c.payload_bytes)",
    "sum(c.charge * c.seconds) AS product_money",
    "min(c.charge) AS least_money",
    "max(c.charge) AS greatest_money",
    "max(c.payload_bytes)",
    "min(c.started_at)",
    "max(c.destination)",
    "count(DISTINCT c.subscriber_id)",
    "count(DISTINCT c.destination)",
    "count(DISTINCT (c.exchange_id, c.session_id))",
    "count(DISTINCT (c.exchange_id, c.session_id))",
    "count(DISTINCT (c.exchange_id, c.session_id)) FILTER (WHERE c.charge < 0.00)",
    "count(DISTINCT c.subscriber_id) FILTER (WHERE c.is_roaming)",
    "min(c.seconds) FILTER (WHERE c.charge > 50.00)",
    "sum(c.seconds - c.leg)",
    "sum(DISTINCT c.seconds)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY c.seconds)",
)


def is_ordered(sql: str) -> bool:
    return re.search(r"(LIMIT|OFFSET) \d+$", sql) is not None


def draw_dates(generator: random.Random, alias: str = "c") -> str:
    """Ranges overlap partly, so that a fragment finds its dates in several retained aggregates."""
    first_day = generator.randrange(0, model.DAY_COUNT, 2)
    last_day = first_day + generator.choice((0, 3, 7, 13, 30, 60))
    return f"{alias}.call_date BETWEEN '{model.format_date(first_day)}' AND '{model.format_date(last_day)}'"


def draw_exclusion(generator: random.Random) -> model.Row:
    """Returns the fields of a request, which in a quarter of the cases leaves out offline sites."""
    return {"unavailable_sites": "exclude"} if generator.random() < 0.25 else {}


def create_rollup(generator: random.Random) -> str:
    joins, join_keys, join_conditions = generator.choice(SOURCES)
    keys = list(dict.fromkeys(generator.sample(KEYS + join_keys * 3, generator.choice((0, 1, 1, 1, 2)))))
    measures = generator.sample(ADDITIVE_MEASURES, generator.randint(1, 3))
    if generator.random() < 0.35:
        measures.append(generator.choice(OTHER_MEASURES))
    if TARIFF_JOIN in joins and generator.random() < 0.3:
        measures.append("sum(c.seconds * t.rate)")
    conditions = generator.sample(CONDITIONS + join_conditions * 2, generator.choice((0, 0, 1)))
    if generator.random() < 0.2:
        conditions.append(f"c.exchange_id = {generator.choice(model.SITE_IDS)}")
    if generator.random() < 0.85:
        conditions.append(draw_dates(generator))
    where = f" WHERE {' AND '.join(conditions)}" if conditions else ""
    group_by = f" GROUP BY {', '.join(keys)}" if keys else ""
    return f"SELECT {', '.join(keys + measures)} FROM calls c {joins}{where}{group_by}"


def create_additive_rollup(generator: random.Random) -> str:
    """Few dimensions and many queries make the planner fetch wide aggregates, from which hubs derive coarser ones."""
    joins, join_keys, join_conditions = generator.choice(REFERENCE_SOURCES)
    key = generator.choice(("c.exchange_id", "c.call_date", "c.medium", "c.tariff_code", *join_keys * 3))
    measures = generator.sample(("count(*)", "sum(c.seconds)", "sum(c.charge) AS total_money"), 2)
    condition = generator.choice(("TRUE", "c.medium = 'voice'", "c.charge < 0.00", *join_conditions))
    where = f"{condition} AND {draw_dates(generator)}"
    return f"SELECT {key}, {', '.join(measures)} FROM calls c {joins} WHERE {where} GROUP BY 1"


def create_top_n(generator: random.Random) -> str:
    key = generator.choice(("c.destination", "c.subscriber_id"))
    score = generator.choice(
        (*ADDITIVE_MEASURES, "sum(c.seconds) - count(*)", "count(*) FILTER (WHERE c.medium = 'fax' AND c.is_roaming)")
    )
    joins, other_key = generator.choice(
        (*[("", "")] * 3, (f"{TARIFF_JOIN} AND t.rate > 3", ""), (EXCHANGE_JOIN, ", x.zone"), ("", ", c.exchange_id"))
    )
    direction = generator.choice(("DESC NULLS LAST", "DESC NULLS LAST", "DESC NULLS FIRST", "ASC NULLS LAST"))
    return (
        f"SELECT {key}, {score}, max(c.seconds){other_key} FROM calls c {joins} WHERE {draw_dates(generator)}"
        f" GROUP BY 1{other_key} ORDER BY 2 {direction}, {key} NULLS LAST, {other_key[2:] or 3} NULLS LAST"
        f" LIMIT {generator.choice((1, 3, 10))} OFFSET {generator.choice((0, 0, 2))}"
    )


def create_semi_join(generator: random.Random) -> str:
    dates, other_dates = draw_dates(generator), draw_dates(generator, "d")
    key = generator.choice(("subscriber_id", "destination", "tariff_code"))
    rare = f"d.seconds = {generator.randrange(120)} AND d.medium = 'fax' AND {other_dates}"
    debtors = f"a.balance < -{generator.randrange(35, 50)}.00"
    select = "SELECT c.medium, count(*), sum(c.charge) AS total_money FROM calls c"
    return generator.choice(
        (
            f"{select} WHERE {dates} AND c.{key} IN (SELECT d.{key} FROM calls d WHERE {rare}) GROUP BY 1",
            f"{select} WHERE {dates} AND c.{key} NOT IN (SELECT d.{key} FROM calls d WHERE {rare}) GROUP BY 1",
            f"{select} JOIN accounts a ON a.subscriber_id = c.subscriber_id WHERE {dates} AND {debtors} GROUP BY 1",
            f"{select} WHERE c.call_date >= (SELECT max(d.call_date) FROM calls d WHERE {rare}) GROUP BY 1",
            f"{select} WHERE {dates} AND c.exchange_id IN (SELECT d.exchange_id FROM calls d WHERE {rare}) GROUP BY 1",
            f"{select} JOIN (SELECT d.{key} AS k, count(*) AS n FROM calls d WHERE {other_dates} GROUP BY 1"
            f" ORDER BY 2 DESC, 1 NULLS FIRST LIMIT 4) b ON b.k = c.{key} WHERE {dates} GROUP BY 1",
            "SELECT a.exchange_id, a.subscriber_id, (SELECT count(*) FROM calls c"
            f" WHERE c.subscriber_id = a.subscriber_id AND {dates}) FROM accounts a WHERE {debtors}",
            "SELECT c.medium, count(*), sum(d.seconds) FROM calls d JOIN calls c"
            f" ON c.subscriber_id = d.subscriber_id AND c.call_date = d.call_date WHERE {rare} GROUP BY 1",
            f"{select} JOIN calls d ON d.session_id = c.session_id WHERE {rare} GROUP BY 1",
            "SELECT d.call_date, count(*), count(c.leg), sum(c.seconds) FROM calls d LEFT JOIN calls c"
            f" ON c.session_id = d.session_id AND c.charge < 0.00 WHERE {rare} GROUP BY 1",
            f"SELECT a.status, count(*) FROM accounts a WHERE {debtors}"
            f" AND a.subscriber_id NOT IN (SELECT d.subscriber_id FROM calls d WHERE {rare}) GROUP BY 1",
            f"SELECT a.status, count(*) FROM accounts a WHERE {debtors} AND NOT EXISTS"
            f" (SELECT 1 FROM calls c WHERE c.subscriber_id = a.subscriber_id AND c.seconds > 110 AND {dates})"
            " GROUP BY 1",
            "SELECT a.status, count(*), count(c.leg), sum(c.seconds) FROM accounts a LEFT JOIN calls c"
            f" ON c.subscriber_id = a.subscriber_id AND {dates} WHERE {debtors} GROUP BY 1",
        )
    )


def create_nested_aggregate(generator: random.Random) -> str:
    """Returns a site-local subquery, or an aggregate that hubs can partition by a key."""
    dates = draw_dates(generator)
    key = generator.choice(("c.subscriber_id", "c.destination"))
    groups = generator.choice((key, *["c.exchange_id, c.session_id", "c.exchange_id, c.call_date, c.session_id"] * 2))
    joins = generator.choice(("", "", f"{TARIFF_JOIN} AND t.rate > 3", f"{ACCOUNT_JOIN} AND a.status = 'active'"))
    totals = f"(SELECT count(*) AS n, sum(c.charge) AS total FROM calls c {joins} WHERE {dates} GROUP BY {groups}) s"
    return generator.choice(
        (
            f"SELECT n, count(*), sum(total) AS total_money FROM {totals} GROUP BY n",
            f"SELECT count(*), max(total) AS greatest_money FROM {totals} WHERE total > 2.00",
            f"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY total) AS median_money FROM {totals}",
            f"SELECT c.medium, count(DISTINCT {key}), sum(c.seconds) FROM calls c WHERE {dates} GROUP BY 1",
            "SELECT c.subscriber_id, c.destination, sum(c.seconds), count(DISTINCT c.call_date) FROM calls c"
            f" WHERE {dates} GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 3 DESC, 1 NULLS FIRST, 2 NULLS LAST LIMIT 7",
            "SELECT d.medium, count(*), sum(d.seconds) FROM calls c JOIN calls d ON d.exchange_id = c.exchange_id"
            f" AND d.session_id = c.session_id AND d.leg > c.leg WHERE {dates} GROUP BY 1",
            "SELECT c.call_date, count(*) FROM calls c WHERE EXISTS (SELECT 1 FROM calls d WHERE d.exchange_id ="
            f" c.exchange_id AND d.session_id = c.session_id AND d.charge < 0.00) AND {dates} GROUP BY 1",
        )
    )


def create_other_query(generator: random.Random) -> str:
    dates = draw_dates(generator)
    return generator.choice(
        (
            EVENT_SQL,
            "SELECT exchange_id, count(*), sum(units) FROM events GROUP BY 1",
            "SELECT s.exchange_id, count(*), count(r.units), sum(s.units - r.units) FROM events s LEFT JOIN events r"
            " ON r.handover_id = s.handover_id AND r.kind = 'received' WHERE s.kind = 'sent' GROUP BY 1",
            "SELECT (SELECT sum(seconds) FROM calls), (SELECT count(*) FROM events), (SELECT sum(rate) FROM tariffs)",
            "SELECT status, count(*), min(balance) AS least_money FROM accounts GROUP BY 1",
            f"SELECT c.exchange_id, c.session_id, c.leg, c.charge AS charge_money FROM calls c WHERE {dates}"
            " ORDER BY 4 DESC NULLS LAST, 1, 2, 3 LIMIT 12",
            f"SELECT c.destination, c.payload_bytes, c.started_at FROM calls c WHERE {dates} AND c.seconds < -3",
        )
    )


QUERY_MIXES = {
    "all": {
        create_rollup: 9,
        create_additive_rollup: 4,
        create_top_n: 3,
        create_semi_join: 3,
        create_nested_aggregate: 3,
        create_other_query: 2,
    },
    "additive": {create_additive_rollup: 1},
}


def create_query(generator: random.Random, query_mix: str) -> str:
    """Half of the queries come from a fixed set, like dashboards, and so read cached results."""
    if generator.random() < 0.5:
        generator = random.Random(model.draw_skewed(generator, 150))
    weights = QUERY_MIXES[query_mix]
    return generator.choices(list(weights), list(weights.values()))[0](generator)
