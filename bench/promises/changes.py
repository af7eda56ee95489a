"""Random transactions over the model."""

import random
from typing import Any

import model
from model import Row

INDEPENDENT_COLUMNS = ("tariff_code", "subscriber_id", "destination", "is_roaming", "seconds", "charge")


def create_upsert(table: str, row: Row) -> Row:
    return {"table": table, "operation": "upsert", "row": row}


def create_delete(table: str, **key: Any) -> Row:
    return {"table": table, "operation": "delete", "row": key}


class SiteChanges:
    """Inserts, updates and deletes one site's rows of any date. It tracks the calls, to change single columns."""

    def __init__(self, site_id: int, initial_calls: list[Row]) -> None:
        self._site_id = site_id
        self._calls = {(call["session_id"], call["leg"]): call for call in initial_calls}
        self._session_limit = initial_calls[-1]["session_id"] * 11 // 10

    def create_changes(self, generator: random.Random, breaks_dependency: bool) -> list[Row]:
        """With breaks_dependency, a session can span dates and media."""
        # A transaction stays within one date, so that retained aggregates of the other dates remain valid.
        day_index = model.DAY_COUNT - 1 - model.draw_skewed(generator, model.DAY_COUNT)
        session_ids = range(day_index, self._session_limit, model.DAY_COUNT)
        if generator.random() < 0.004:
            return [
                self._delete_call(session_id, leg)
                for session_id in session_ids[:100]
                for leg in range(model.MAX_LEG_COUNT)
            ]
        changes = [
            self._change_call(generator, generator.choice(session_ids), breaks_dependency)
            for _ in range(150 if generator.random() < 0.005 else generator.randint(1, 4))
        ]
        subscriber_id = model.draw_subscriber_id(generator)
        if generator.random() < 0.1:
            changes.append(create_upsert("accounts", model.create_account(generator, self._site_id, subscriber_id)))
        elif generator.random() < 0.03:
            changes.append(create_delete("accounts", exchange_id=self._site_id, subscriber_id=subscriber_id))
        return changes

    def _change_call(self, generator: random.Random, session_id: int, breaks_dependency: bool) -> Row:
        leg = generator.randrange(model.MAX_LEG_COUNT)
        if generator.random() < 0.25:
            return self._delete_call(session_id, leg)
        call = model.create_call(generator, self._site_id, session_id, leg)
        if (session_id, leg) in self._calls and generator.random() < 0.6:
            column = generator.choice(INDEPENDENT_COLUMNS)
            call = self._calls[session_id, leg] | {column: call[column]}
        if breaks_dependency and generator.random() < 0.05:
            call_date = model.format_date(generator.randrange(model.DAY_COUNT + 2))
            call |= generator.choice(({"call_date": call_date}, {"medium": generator.choice(model.MEDIA)}))
        self._calls[session_id, leg] = call
        return create_upsert("calls", call)

    def _delete_call(self, session_id: int, leg: int) -> Row:
        self._calls.pop((session_id, leg), None)
        return create_delete("calls", exchange_id=self._site_id, session_id=session_id, leg=leg)


def create_reference_changes(generator: random.Random) -> list[Row]:
    tariff_code = generator.choice(model.TARIFF_CODES)
    if generator.random() < 0.15:
        changes = [create_delete("tariffs", tariff_code=tariff_code)]
    else:
        changes = [create_upsert("tariffs", model.create_tariff(generator, tariff_code))]
    if generator.random() < 0.2:
        changes.append(
            create_upsert("carriers", model.create_carrier(generator, generator.randrange(model.CARRIER_COUNT)))
        )
    if generator.random() < 0.2:
        changes.append(create_upsert("exchanges", model.create_exchange(generator, generator.choice(model.SITE_IDS))))
    return changes
