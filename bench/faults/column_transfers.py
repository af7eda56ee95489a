"""Reads the finished column transfers from the hubs' logs."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from cluster import Cluster

COLUMN_TRANSFER_PATTERN = re.compile(
    r'"timestamp":(?P<time_ms>\d+).*Materialized columns: site_id=(?P<site_id>\d+), table=(?P<table>\w+), '
    r"columns=\[(?P<columns>.*?)], dates=IntRanges\[bounds=(?P<bounds>\[.*?]).*, "
    r"bytes=(?P<bytes>\d+),.* query_count=(?P<query_count>\d+)"
)


@dataclass(frozen=True)
class ColumnTransfer:
    """A transfer is repeated if an earlier one had one of its columns on one of its dates."""

    byte_count: int
    is_background: bool
    is_repeated: bool


def read_column_transfers(cluster: Cluster, site_id: int | None = None, start: float = 0) -> Iterator[ColumnTransfer]:
    """Yields those of one site or of all that ended after the Unix time start."""
    logs = "".join((cluster.directory / "logs" / f"{hub}.log").read_text() for hub in cluster.get_names("hub"))
    ranges_by_column: dict[tuple[str, str, str], list[tuple[int, int]]] = defaultdict(list)
    for transfer in sorted(COLUMN_TRANSFER_PATTERN.finditer(logs), key=lambda match: int(match["time_ms"])):
        bounds = json.loads(transfer["bounds"])
        ranges = list(zip(bounds[::2], bounds[1::2], strict=True))
        is_repeated = False
        for column in transfer["columns"].split(", "):
            earlier_ranges = ranges_by_column[transfer["site_id"], transfer["table"], column]
            is_repeated |= any(new[0] < old[1] and old[0] < new[1] for new in ranges for old in earlier_ranges)
            earlier_ranges += ranges
        if site_id in (None, int(transfer["site_id"])) and int(transfer["time_ms"]) / 1000 > start:
            yield ColumnTransfer(int(transfer["bytes"]), transfer["query_count"] == "0", is_repeated)
