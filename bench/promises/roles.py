"""Changes one user's rights while it sends the operator's queries, and so meets the same caches."""

import base64
import itertools
import random
import re
import time
from collections import deque
from dataclasses import asdict, dataclass, replace
from functools import partial

import dashboards
import model
import queries
from client import RETRY_DELAY_S, Client
from postgres_client import run_psql
from record import UNKNOWN_OUTCOME_STATUSES, Exchange, is_pending

WRITER = "rights"
USER = PASSWORD = "clerk"
VIEW_DEFINITION = "SELECT exchange_id, seconds FROM calls WHERE medium = 'video'"
SAVED_TABLE = "CREATE TABLE salaries (amount integer); INSERT INTO salaries VALUES (7), (11);"
SETUP = f"""{SAVED_TABLE}
CREATE VIEW video_calls AS {VIEW_DEFINITION};
CREATE ROLE readers; CREATE USER {USER} PASSWORD '{PASSWORD}' IN ROLE readers;
GRANT SELECT ON accounts, events, {", ".join(model.REFERENCE_TABLES)} TO readers;
GRANT SELECT ({", ".join(model.create_call(random.Random(0), 0, 0, 0))}) ON calls TO readers;
"""
VIEW_SQL = "SELECT exchange_id, count(*), sum(seconds) FROM video_calls GROUP BY 1"
SAVED_TABLE_SQL = "SELECT sum(amount) FROM salaries"
# The statements that set and clear each flag of Rights.
FLAG_STATEMENTS = {
    "can_log_in": (f"ALTER ROLE {USER} LOGIN", f"ALTER ROLE {USER} NOLOGIN"),
    "is_reader": (f"GRANT readers TO {USER}", f"REVOKE readers FROM {USER}"),
    "has_charge": ("GRANT SELECT (charge) ON calls TO readers", "REVOKE SELECT (charge) ON calls FROM readers"),
    "has_view": (f"GRANT SELECT ON video_calls TO {USER}", f"REVOKE SELECT ON video_calls FROM {USER}"),
    "has_saved_table": (f"GRANT SELECT ON salaries TO {USER}", f"REVOKE SELECT ON salaries FROM {USER}"),
}


@dataclass(frozen=True)
class Rights:
    site_ids: tuple[int, ...] = model.SITE_IDS
    # Until its first list of sites, the user also has those that may be added.
    has_all_sites: bool = True
    can_log_in: bool = True
    is_reader: bool = True
    has_charge: bool = True
    has_view: bool = False
    has_saved_table: bool = False

    def find_sites(self, sql: str) -> set[int] | None:
        """Returns the sites whose rows the query gets, or None if it must be refused."""
        if not self.can_log_in:
            return None
        if sql == SAVED_TABLE_SQL:
            return set() if self.has_saved_table else None
        if sql == VIEW_SQL and self.has_view:
            return {*model.SITE_IDS, model.ADDED_SITE_ID}
        site_ids = {*self.site_ids, *([model.ADDED_SITE_ID] if self.has_all_sites else [])}
        return site_ids if self.is_reader and (self.has_charge or ".charge" not in sql) else None

    def is_revoked_by(self, later: "Rights", sql: str) -> bool:
        """Returns whether the change to later fails a running query, as the table of revocations in docs/roles.md says."""
        flags = ("has_all_sites", "can_log_in", "is_reader", "has_charge", *(["has_view"] if sql == VIEW_SQL else []))
        has_lost_flag = any(getattr(self, flag) and not getattr(later, flag) for flag in flags)
        return has_lost_flag or not set(self.site_ids) <= set(later.site_ids)


class RoleLoad:
    """Records each query as one exchange, which lasts from its first submission until its outcome or refusal."""

    def __init__(self, client: Client, query_mix: str) -> None:
        """Creates the roles."""
        self._client = client
        self._api = client.api
        self._query_mix = query_mix
        self._rights = Rights()
        self._sequences = itertools.count(1)
        self._authorization = "Bearer none"
        self._answered_queries: deque[Exchange] = deque(maxlen=30)
        client.commit_batch(WRITER, 0, SETUP, rights=asdict(self._rights))

    def change_rights(self, generator: random.Random) -> None:
        """Restores a right that most queries need, or changes any one."""
        missing_flags = [flag for flag in ("can_log_in", "is_reader") if not getattr(self._rights, flag)]
        name = generator.choice(missing_flags or (*FLAG_STATEMENTS, "has_view", *["site_ids"] * 4))
        if name == "site_ids":
            site_ids = tuple(sorted(generator.sample(model.SITE_IDS, generator.randint(1, len(model.SITE_IDS)))))
            self._rights = replace(self._rights, site_ids=site_ids, has_all_sites=False)
            script = f"ALTER ROLE {USER} SITES ({', '.join(map(str, site_ids))})"
        else:
            was_set = getattr(self._rights, name)
            self._rights = replace(self._rights, **{name: not was_set})
            script = FLAG_STATEMENTS[name][was_set]
        self._client.commit_batch(WRITER, next(self._sequences), script, rights=asdict(self._rights))

    def start_query(self, generator: random.Random) -> None:
        panel, other_sql = generator.choice(dashboards.draw_page(generator)), queries.create_query(generator, self._query_mix)
        sql = generator.choice((panel, panel, other_sql, other_sql, VIEW_SQL, SAVED_TABLE_SQL))
        body = {"sql": sql, **queries.draw_exclusion(generator)}
        query = Exchange("role_query", self._api.choose_coordinator(), f"r{next(self._client.ids)}", body)
        self._client.start_thread(partial(self._run_postgres_query if generator.random() < 0.3 else self._run_http_query, query))

    def read_again(self, generator: random.Random) -> None:
        """Reads a stored result, to which the user may have lost its right."""
        if self._answered_queries:
            query = generator.choice(list(self._answered_queries))
            read = Exchange("role_reread", self._api.choose_coordinator(), query.key)
            self._api.send_request(read, f"/v1/queries/{query.reply['query_id']}", authorization=self._authorization)
            if read.status == 200:
                read.reply = {"has_rows": read.reply.get("rows") is not None}
            self._client.recorder.write_exchange(read)

    def _run_postgres_query(self, query: Exchange) -> None:
        url = re.sub("//.*@", f"//{USER}:{PASSWORD}@", self._api.postgres_urls[query.node])
        query.body["accepts_stale"] = True
        self._client.recorder.write_exchange(run_psql(url, query))

    def _run_http_query(self, query: Exchange) -> None:
        body = query.body | {"idempotency_key": query.key}
        while True:
            authorization = self._authorization
            request = Exchange("submit", self._api.choose_coordinator(), body=body)
            self._api.send_request(request, "/v1/queries", authorization=authorization)
            if request.status == 401:
                request = self._log_in()
            if request.status not in (200, 429, *UNKNOWN_OUTCOME_STATUSES):
                break
            time.sleep(RETRY_DELAY_S)
        query_id = request.reply.get("query_id")
        while query_id:
            request = self._api.read_pages(Exchange("poll", self._api.choose_coordinator()), query_id, authorization)
            if not is_pending(request):
                break
            time.sleep(RETRY_DELAY_S)
        query.node, query.status, query.end = request.node, request.status, time.time()
        if error := request.reply.get("error"):
            query.reply = {"error_code": error["code"], "message": error["message"], "query_id": query_id}
        else:
            query.reply = request.reply
            self._answered_queries.append(query)
        self._client.recorder.write_exchange(query)

    def _log_in(self) -> Exchange:
        credentials = "Basic " + base64.b64encode(f"{USER}:{PASSWORD}".encode()).decode()
        login = self._api.send_request(Exchange("login", self._api.choose_coordinator()), "/v1/logins", "POST", credentials)
        if login.status == 200:
            self._authorization = f"Bearer {login.reply['token']}"
        return login
