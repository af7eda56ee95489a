"""An HTTP client for the nodes in a cluster.json."""

import http.client
import json
import random
import ssl
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import SplitResult, urlsplit

from model import ADDED_SITE_ID
from record import UNKNOWN_OUTCOME_STATUSES, Exchange

TIMEOUT_S = 8


class ClusterApi:
    """Keeps connections open, and for a second avoids a coordinator that has failed a request."""

    def __init__(self, cluster_file: Path, ca_file: Path | None = None) -> None:
        cluster = json.loads(cluster_file.read_text())
        self._token = cluster["token"]
        self._context = ssl.create_default_context(cafile=ca_file or cluster["ca_file"])
        self._cluster_file = cluster_file
        self._urls: dict[str, SplitResult] = {}
        self._idle_connections: dict[SplitResult, list[http.client.HTTPConnection]] = defaultdict(list)
        self._failure_times: dict[str, float] = defaultdict(float)
        self.postgres_urls: dict[str, str] = {}
        self.read_nodes()

    def read_nodes(self) -> None:
        """Keeps the addresses of removed nodes, which a thread may just have chosen. The added site gets no request."""
        nodes = [node for node in json.loads(self._cluster_file.read_text())["nodes"] if node.get("site_id") != ADDED_SITE_ID]
        self._urls |= {node["name"]: urlsplit(node["http_url"]) for node in nodes}
        self.postgres_urls |= {node["name"]: node.get("postgres_url") for node in nodes}
        self.roles: dict[str, str] = {node["name"]: node["role"] for node in nodes}
        self.site_names: dict[int, str] = {node["site_id"]: node["name"] for node in nodes if node["role"] == "site"}

    def get_names(self, role: str) -> list[str]:
        return [name for name, node_role in self.roles.items() if node_role == role]

    def choose_coordinator(self) -> str:
        names = self.get_names("coordinator")
        return random.choice([name for name in names if self._failure_times[name] < time.time() - 1] or names)

    def send_request(self, exchange: Exchange, path: str, method: str | None = None, authorization: str = "") -> Exchange:
        """Sends exchange.body to exchange.node once, by default as the operator, and returns exchange with the response."""
        headers = {"Authorization": authorization or f"Bearer {self._token}"}
        url = self._urls[exchange.node]
        connection = self._take_connection(url)
        payload = None if exchange.body is None else json.dumps(exchange.body).encode()
        try:
            connection.request(method or ("POST" if payload else "GET"), path, payload, headers)
            response = connection.getresponse()
            content = response.read()
            exchange.status = response.status
            if retry_after := response.getheader("Retry-After"):
                exchange.retry_after_s = float(retry_after)
            exchange.reply = json.loads(content) if content[:1] in (b"{", b"[") else content.decode()
            self._idle_connections[url].append(connection)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self._idle_connections[url] = []
            exchange.reply = repr(error)
        exchange.end = time.time()
        if exchange.status in UNKNOWN_OUTCOME_STATUSES:
            self._failure_times[exchange.node] = exchange.end
        return exchange

    def read_pages(self, read: Exchange, query_id: str, authorization: str = "") -> Exchange:
        """Returns read with the rows of all pages, each from any coordinator, or the request that failed."""
        page = self.send_request(read, f"/v1/queries/{query_id}?wait_ms=4000", authorization=authorization)
        while page.status == 200 and (next_url := page.reply.get("next_url")):
            page = Exchange(read.kind, self.choose_coordinator(), read.key, start=read.start)
            if self.send_request(page, next_url, authorization=authorization).status != 200:
                return page
            read.reply["rows"] += page.reply["rows"]
            read.reply["page_count"] = read.reply.get("page_count", 1) + 1
        return read

    def wait_until_healthy(self, names: list[str], timeout_s: float = 240) -> None:
        deadline = time.monotonic() + timeout_s
        for name in names:
            while (health := self.send_request(Exchange("health", name), "/health")).status != 200:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"Node is unhealthy: name={name}, timeout_s={timeout_s}, reply={health.reply}")
                time.sleep(0.3)

    def _take_connection(self, url: SplitResult) -> http.client.HTTPConnection:
        try:
            return self._idle_connections[url].pop()
        except IndexError:
            if url.scheme == "https":
                return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_S, context=self._context)
            return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)
