"""Runs a query through psql, and reads the snapshot's version and age from the server's message."""

import os
import re
import subprocess
import time

from record import Exchange

TIMEOUT_S = 310
NULL_MARKER, ROW_SEPARATOR, FIELD_SEPARATOR = "\x1d", "\x1e", "\x1f"


def run_psql(url: str, exchange: Exchange) -> Exchange:
    """Returns exchange with a reply that has either rows, or an error_code, which is None without a connection."""
    command = [
        *("psql", url, "--no-psqlrc", "--no-align", "--tuples-only", "--set=VERBOSITY=verbose"),
        f"--pset=null={NULL_MARKER}",
        f"--record-separator={ROW_SEPARATOR}",
        f"--field-separator={FIELD_SEPARATOR}",
        f"--command={exchange.body['sql']}",
    ]
    options = "-c carpool.on_stale=warning" if exchange.body["accepts_stale"] else ""
    variables = os.environ | {"PGOPTIONS": options, "PGCLIENTENCODING": "UTF8"}
    result = subprocess.run(command, env=variables, capture_output=True, encoding="utf-8", timeout=TIMEOUT_S)
    exchange.end = time.time()
    exchange.reply = {"message": result.stderr}
    if result.returncode != 0:
        exchange.reply["error_code"] = next(iter(re.findall(r"ERROR: +(\w{5}):", result.stderr)), None)
        return exchange
    lines = result.stdout.removesuffix("\n").split(ROW_SEPARATOR) if result.stdout else []
    ((version, query_id),) = re.findall(r"snapshot version (\d+), query id (\d+)", result.stderr)
    age = re.search(r"WARNING:.* age (\d+) ms", result.stderr)
    exchange.reply |= {
        "rows": [[None if text == NULL_MARKER else text for text in line.split(FIELD_SEPARATOR)] for line in lines],
        "row_count": len(lines),
        "query_id": query_id,
        "snapshot_version": int(version),
        "staleness_ms": int(age[1]) if age else None,
    }
    return exchange
