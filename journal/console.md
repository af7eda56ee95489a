# The console

## A picture of a large plan

The plan is a graph from transfers through fragments to queries. A window of a cold burst had 709 queries, 766 fragments
and 763 transfers, so drawing every node gives a picture of about 50,000 pixels in height that answers no question.

Considered and not built: a graph layout library (a build step or a vendored file, and the same unreadable size), and
a matrix of transfers against queries (compact, but with no room for where operators run).

Chosen: at most 10 boxes in a column. A longer column is grouped (transfers by aggregate, fragments by transfer, queries
by merge hub), and what still does not fit becomes one box for the remainder. Selecting any box applies the same rule
to the paths through it, so there is one mechanism for filtering, drilling down and paging. The window above took 0.9 s
from the click to the picture, at a load average of 300 on 32 cores.

Wrong guess: a box first showed an aggregate from its `FROM` on. Most began with the same `WHERE is_not_null(...)` that
an inner join leaves, and looked alike. The grouping now comes before the filter.

The first real picture also showed a planner weakness that no total had: on that starved machine the deadline passed
before the search shared anything, hence 763 transfers for 766 fragments.

## Bytes per site

Sites have exact ledgers, but polling them would put bytes on the links being measured, and a site behind NAT cannot be
polled. The hubs' sockets see the same bytes, and the leader already polls the hubs over the backbone. `OperationsIT`
checks that the two counts are equal to the byte. The hubs' counters are not stored: the leader adds up their increases,
and a random counter id tells it when a hub has restarted.

## Bytes saved

The bytes that queries would have cost alone are never sent, so they can only be estimated. The planner estimates each
distinct query, and the scheduler adds that estimate once for every answer, which also counts identical queries and
reused results, and does not count a retry twice. The measured side includes everything on the links, so a cold or idle
cluster can show a negative saving, and the console shows it as such.

The series is cumulative. When it reaches 720 samples it drops every other one, which keeps the whole term in bounded
memory; a ring buffer would have lost the cold start.

## Markup

Every string reaches the page through `append`, as a text node. The content security policy requires Trusted Types and
allows no policy, so a later use of `innerHTML` throws instead of opening a hole.
