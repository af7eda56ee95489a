"""Open-loop and closed-loop clients that record the outcome of every query."""

from __future__ import annotations

import asyncio
import json
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from local_cluster import Json

# Together they stay below a common limit of 20,000 open files.
MAX_PENDING_SUBMISSIONS = 3000
MAX_PENDING_READS = 9000


@dataclass(frozen=True)
class Response:
    status: int
    text: str
    retry_after: str | None

    def parse_json(self) -> Json:
        return json.loads(self.text)


@dataclass(frozen=True)
class Outcome:
    """The result is "succeeded", "stale", "refused", "unsent", or an error's status or SQLSTATE."""

    result: str
    start: float
    end: float


def summarize_outcomes(outcomes: Sequence[Outcome], start: float, end: float) -> Json:
    """Describes the outcomes that arrived between two monotonic times."""
    selected = [outcome for outcome in outcomes if start <= outcome.end < end]
    waits = sorted(outcome.end - outcome.start for outcome in selected if outcome.result == "succeeded") or [0.0]
    counts = Counter(outcome.result for outcome in selected)
    return {
        "goodput_per_s": round(counts["succeeded"] / (end - start), 1),
        "p50_s": round(waits[len(waits) // 2], 2),
        "p99_s": round(waits[len(waits) * 99 // 100], 2),
        **counts,
    }


class UserClient:
    """One user's queries, spread over the coordinators on persistent connections."""

    def __init__(self, urls: Sequence[str], token: str, statements: Iterator[str], timeout_ms: int = 300_000) -> None:
        self.outcomes: list[Outcome] = []
        self._addresses = [urlsplit(url) for url in urls]
        self._token = token
        self._timeout_ms = timeout_ms
        self._statements = statements
        self._idle_connections: list[list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = [[] for _ in urls]
        self._query_count = 0
        self._submission_slots = asyncio.Semaphore(MAX_PENDING_SUBMISSIONS)
        self._read_slots = asyncio.Semaphore(MAX_PENDING_READS)
        self._tasks: set[asyncio.Task[None]] = set()

    async def run_closed_loop(self, concurrency: int, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s

        async def repeat_queries() -> None:
            while time.monotonic() < deadline:
                await self.run_query()

        await asyncio.gather(*(repeat_queries() for _ in range(concurrency)))

    async def run_open_loop(self, rate_per_s: float, duration_s: float) -> None:
        """Ignores Retry-After, and returns without waiting for the outcomes."""
        start = time.monotonic()
        for index in range(int(rate_per_s * duration_s)):
            if (delay_s := start + index / rate_per_s - time.monotonic()) > 0 or index % 100 == 0:
                await asyncio.sleep(delay_s)
            if self._submission_slots.locked():
                self.outcomes.append(Outcome("unsent", time.monotonic(), time.monotonic()))
                continue
            task = asyncio.create_task(self.run_query())
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def await_outcomes(self) -> None:
        await asyncio.gather(*self._tasks)

    async def run_query(self) -> None:
        self._query_count += 1
        start = time.monotonic()
        try:
            result = await self._get_result(self._query_count % len(self._addresses), next(self._statements))
        except (OSError, asyncio.IncompleteReadError) as error:
            result = type(error).__name__
        self.outcomes.append(Outcome(result, start, time.monotonic()))

    async def _get_result(self, index: int, sql: str) -> str:
        async with self._submission_slots:
            response = await self._send_request(index, "POST /v1/queries", json.dumps({"sql": sql, "timeout_ms": self._timeout_ms}))
        if response.status != 202:
            return "refused" if response.status == 429 and response.retry_after else f"http_{response.status}"
        async with self._read_slots:
            return await self._await_result(index, response.parse_json()["query_id"])

    async def _await_result(self, index: int, query_id: str) -> str:
        request = f"GET /v1/queries/{query_id}?wait_ms=300000"
        while (response := await self._send_request(index, request, "")).status in (200, 429, 503):
            body = response.parse_json()
            if body.get("state") == "succeeded":
                return "stale" if body["stale"] else "succeeded"
            if body.get("state") == "failed":
                return str(body["error"]["code"])
            await asyncio.sleep(1)
        return f"http_{response.status}"

    async def _send_request(self, index: int, request: str, body: str) -> Response:
        idle = self._idle_connections[index]
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        address = self._addresses[index]
        reader, writer = idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port)
        head = f"{request} HTTP/1.1\r\nHost: {address.netloc}\r\nAuthorization: Bearer {self._token}\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().lower().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines)
        text = (await reader.readexactly(int(headers["content-length"]))).decode()
        if headers.get("connection") == "close":
            writer.close()
        else:
            idle.append((reader, writer))
        return Response(int(status_line.split()[1]), text, headers.get("retry-after"))
