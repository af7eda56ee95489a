"""Runs statements through psql, and reads a snapshot's version, age and excluded sites from the server's messages."""

import os
import re
import subprocess
import time

from record import Exchange

TIMEOUT_S = 310
NULL_MARKER, ROW_SEPARATOR, FIELD_SEPARATOR = "\x1d", "\x1e", "\x1f"


def run_script(url: str, script: str, exchange: Exchange, *options: str) -> Exchange:
    """Runs script as one transaction. After a failure the reply has an error_code, which is None without a connection."""
    command = ["psql", url, "--no-psqlrc", "--quiet", "--set=VERBOSITY=verbose", "--set=ON_ERROR_STOP=1"]
    command += options or ("--single-transaction", "--file=-")
    settings = ["-c carpool.on_stale=warning"] if exchange.body.get("accepts_stale") else []
    settings += ["-c carpool.unavailable_sites=exclude"] if "unavailable_sites" in exchange.body else []
    variables = os.environ | {"PGOPTIONS": " ".join(settings), "PGCLIENTENCODING": "UTF8"}
    result = subprocess.run(command, input=script, env=variables, capture_output=True, encoding="utf-8", timeout=TIMEOUT_S)
    exchange.end = time.time()
    exchange.reply = {"message": result.stderr}
    if result.returncode == 0:
        exchange.reply["output"] = result.stdout
    else:
        exchange.reply["error_code"] = next(iter(re.findall(r"(?:ERROR|FATAL): +(\w{5}):", result.stderr)), None)
    return exchange


def parse_sites(label: str, message: str) -> list[int]:
    match = re.search(rf"(?:WARNING|ERROR):.* {label} sites \[([\d, ]+)]", message)
    return [int(site_id) for site_id in match[1].split(",")] if match else []


def run_psql(url: str, exchange: Exchange) -> Exchange:
    """Runs exchange.body["sql"], and returns exchange with a reply that has either rows or an error_code."""
    options = (
        *("--no-align", "--tuples-only", f"--pset=null={NULL_MARKER}"),
        *(f"--record-separator={ROW_SEPARATOR}", f"--field-separator={FIELD_SEPARATOR}"),
        f"--command={exchange.body['sql']}",
    )
    reply = run_script(url, "", exchange, *options).reply
    age = re.search(r"(?:WARNING|ERROR):.* age (\d+) ms", reply["message"])
    reply |= {"staleness_ms": int(age[1]) if age else None, "lagging_sites": parse_sites("lagging", reply["message"])}
    if "error_code" in reply:
        return exchange
    output = reply.pop("output")
    lines = output.removesuffix("\n").split(ROW_SEPARATOR) if output else []
    ((version, query_id),) = re.findall(r"snapshot version (\d+), query id (\d+)", reply["message"])
    reply |= {
        "rows": [[None if text == NULL_MARKER else text for text in line.split(FIELD_SEPARATOR)] for line in lines],
        "row_count": len(lines),
        "query_id": query_id,
        "snapshot_version": int(version),
        "excluded_sites": parse_sites("excluded", reply["message"]),
    }
    return exchange
