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
reused results, and does not count a retry twice.

The first version subtracted the measured link bytes from that estimate. The difference then held the estimate's error
and the keepalives, so an idle cluster showed a negative saving and a lone query a positive one. The saving is now the
difference of two estimates from one cost model, and the measured bytes are a third line.

The series is cumulative. When it reaches 720 samples it drops every other one, which keeps the whole term in bounded
memory; a ring buffer would have lost the cold start.

## Markup

Every string reaches the page through `append`, as a text node. The content security policy requires Trusted Types and
allows no policy, so a later use of `innerHTML` throws instead of opening a hole.

## Live pages

The Sites page replaced its whole content every 2 s, which destroyed a selection, so it paused while text was selected.
It then showed a dead store as healthy, and did the same under a paused coordinator, whose connections stay open. Now a
refresh replaces only the nodes that differ, and every request has a timeout. With the coordinator under SIGSTOP, the
alert appeared after 5.4 s.

## Long lists

"Show more" rebuilt the whole table, which took up to 31 s near 49,000 rows. Virtual scrolling was considered, and needs
fixed row heights, which SQL texts do not have. Every list now holds one page in the document, and sorts and filters in
memory. A real window of 1,222 queries and 1,037 transfers opened in 0.9 s, with each query's SQL and bytes, at a load
average near 100 on 32 cores. The browser test enlarges a small cluster's responses to 640 sites and 2,000 queries.
