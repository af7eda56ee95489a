"""The record of a run: one JSON line for each request with its response, and for each marker."""

import json
import lzma
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NO_RESPONSE = 0
UNKNOWN_OUTCOME_STATUSES = (NO_RESPONSE, 503)
REFUSAL_STATUSES = (429, 503)
# Over the PostgreSQL protocol, these stand for REFUSAL_STATUSES.
RETRYABLE_CODES = ("53000", "57P03")
STALE_CODE = "72000"
UNKNOWN_COMMIT_CODE = "08007"
ACTIVE_STATES = ("queued", "running")
# The expected status of each kind of invalid request.
REJECTION_STATUSES = {"invalid_commit": 400, "conflicting_commit": 409, "conflicting_submit": 409}


@dataclass
class Exchange:
    """start and end are Unix times at the client. key is the idempotency key of the query or transaction."""

    kind: str
    node: str = ""
    key: str = ""
    body: Any = None
    status: int = NO_RESPONSE
    reply: Any = None
    retry_after_s: float | None = None
    start: float = field(default_factory=time.time)
    end: float = field(default_factory=time.time)


def is_pending(read: Exchange) -> bool:
    """Returns whether the read of a query must be repeated to get its outcome."""
    return read.reply["state"] in ACTIVE_STATES if read.status == 200 else read.status in UNKNOWN_OUTCOME_STATUSES


class Recorder:
    """Appends exchanges to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def write_exchange(self, exchange: Exchange) -> None:
        line = json.dumps(vars(exchange)) + "\n"
        with self._lock:
            self._file.write(line)


def read_record(path: Path) -> list[Exchange]:
    """Skips a last line that is still being written."""
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as lines:
        return [Exchange(**json.loads(line)) for line in lines if line.endswith("\n")]


def read_faults(path: Path) -> list[Exchange]:
    """Returns the markers of the faults that the user has injected. Each line is `START END KIND NODE...`."""
    markers = []
    for start, end, kind, *names in filter(None, map(str.split, path.read_text().splitlines())):
        times = {"start": float(start), "end": float(end)}
        markers += [Exchange("fault", " ".join(names), kind, **times), Exchange("recovery", **times)]
        if kind in ("power_loss", "partition"):
            markers += [Exchange(kind, name, **times) for name in names]
    return markers
