# The shape of the system

**Joins as expressions.** A fragment could hold a join tree, with a matcher that compares trees. We made each
many-to-one join a `Lookup` expression instead: the value of a column in the row with a given primary key. An inner join
is a lookup plus an `IS NOT NULL` conjunct. Matching a fragment to a cover is then only "can each expression be computed
from the cover's keys", and placing a join is only whether the cover groups by the lookup or by its key. Site attributes
and the calendar need no special case. Other site-local joins become an opaque `Derived` source, which shares only
with identical text. The join-tree alternative was not built.

**Errors by construction.** An expression that can fail never enters a fragment; its inputs become keys. That costs bytes
for a query like `sum(a / b)`, and makes it impossible for one query's error to reach a shared scan.

**The planner's state is advisory.** An exact replica of the hubs' contents on the leader would have to survive
elections, evictions and hub failures. Instead the planner names a cover, and each hub subtracts what it really holds.
A wrong belief costs bytes and never an answer, and nothing about retention goes through Raft.

**Two kinds of delta.** One signed change log for each site and table maintains every additive aggregate, at any
version. A cell difference that the site computes handles everything else with one mechanism: MIN and MAX under deletes,
distinct counts, site-local joins and reference changes. Differences alone would have been simpler, but cost one
request for each live aggregate and version, and leave aggregates at different versions when a site goes offline.

**Any site may hold any table.** A site without a `sales` file may still be sent a `sales` row. So a query over all sites
needs every site's confirmation, and an offline warehouse makes it stale.

**Serialization.** Records through Jackson replace the planned protobuf on the backbone, which avoids a second copy of
every type. Site links, where bytes matter, have a binary encoding of their own.
