"""Pages of panels that recur with overlapping filters, so that hubs answer them from materialized aggregates."""

import random

import model
from queries import CARRIER_JOIN, EXCHANGE_JOIN, TARIFF_JOIN, draw_dates

PAGE_COUNT = 12
PANELS_PER_PAGE = 5
TOTALS = "count(*), sum(c.seconds), sum(c.charge) AS total_money"
# The key, the measures and the joins of each panel.
PANELS = (
    *((key, TOTALS, "") for key in ("c.call_date", "c.medium", "c.exchange_id", "extract(month FROM c.call_date)")),
    ("t.family", TOTALS, TARIFF_JOIN),
    ("t.family", "count(*), sum(c.seconds * t.rate)", f"LEFT {TARIFF_JOIN}"),
    ("r.country", TOTALS, CARRIER_JOIN),
    ("x.zone", TOTALS, EXCHANGE_JOIN),
    ("x.tier + t.rate", "count(c.charge), sum(c.seconds)", f"{EXCHANGE_JOIN} {TARIFF_JOIN}"),
    ("c.medium", "min(c.seconds), max(c.charge) AS greatest_money", ""),
    ("c.medium", "count(DISTINCT (c.exchange_id, c.session_id))", ""),
    ("t.family", "count(DISTINCT (c.exchange_id, c.session_id))", TARIFF_JOIN),
    ("c.medium", "count(DISTINCT c.subscriber_id), sum(c.payload_bytes)", ""),
    ("c.exchange_id", "count(*) FILTER (WHERE c.call_date < '2024-03-11'), count(*) FILTER (WHERE c.is_roaming)", ""),
)
FILTERS = (
    *["TRUE"] * 4,
    "c.medium = 'voice'",
    "c.medium <> 'fax'",
    "c.exchange_id IN (1, 3)",
    *(f"c.exchange_id = {site_id}" for site_id in model.SITE_IDS[:2]),
)


def draw_filter(generator: random.Random) -> str:
    return f"{generator.choice(FILTERS)} AND {generator.choice(('TRUE', draw_dates(generator), draw_dates(generator)))}"


def create_page(page_index: int, condition: str = "") -> list[str]:
    """Without condition, the page has its usual filter."""
    generator = random.Random(f"page/{page_index}")
    panels = generator.sample(PANELS, PANELS_PER_PAGE)
    condition = condition or draw_filter(generator)
    return [f"SELECT {key}, {measures} FROM calls c {joins} WHERE {condition} GROUP BY 1" for key, measures, joins in panels]


def draw_page(generator: random.Random) -> list[str]:
    """Some pages are far more frequent than others, and a third of the viewers change the filter."""
    condition = draw_filter(generator) if generator.random() < 0.3 else ""
    return create_page(int(PAGE_COUNT * generator.random() ** 2), condition)
