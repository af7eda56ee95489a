# Following PostgreSQL through a failover

A site trusted any slot of its name at or before its position. A [copied slot](bugs/copied_slot_hides_failover.md) gave wrong
rows, a [leftover slot](bugs/switch_back_stalls_site.md) an endless stall, and a
[read-only former primary](bugs/read_only_old_primary_stays_fresh.md) old rows that were marked fresh. Only the chosen options were built.

## Another history

| Option | Result |
| --- | --- |
| Never confirm the last commit, so that the stream always repeats one | It detects the copied slot, but not the leftover one, and blocks `pg_upgrade`. |
| Continue if the timeline's history contains the position | It saves a copy only where a tool moves slots. The leftover slot passes this test, and cannot be decoded. |
| **Copy again on any other system identifier or timeline** | Chosen. A failover without a slot cost that copy already. |

The site reads the timeline twice. The first read precedes the preflight check, which would compare another history's catalog
with the position. The second follows it, since a standby can be promoted in between.

Two standbys of one primary can get the same timeline number, so a copy on a promoted server also [writes a marker](bugs/second_standby_hides_failover.md) there.

## A former primary that stays up

| Option | Result |
| --- | --- |
| Stall on any read-only server | It stalls a read-only role and a closed store's database, whose answers are right. |
| `targetServerType=preferPrimary` | The site would confirm versions from the old server until it notices the promotion. |
| **Require a primary if the URL has several hosts; otherwise check where the address leads** | Chosen. With one host, versions can omit the new primary's commits for 5 s after the address has moved. |

## A former primary that stays writable

| Option | Result |
| --- | --- |
| Follow the listed primary with the highest timeline | The writers can still use the other one: their driver takes the first writable host, and a standby can be promoted for a test. |
| End the session whenever a new connection fails | A store at `max_connections` would stall its site. It is kept only for a read-only server. |
| **Stall while several listed hosts are primaries; follow a single address wherever it leads** | Chosen. It costs one connection to each host every 5 s, and up to 2 s for each silent host when a session starts. |
