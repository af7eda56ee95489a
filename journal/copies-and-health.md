# Copies and health

## Problem

`/health`, `carpool status` and `cluster apply` counted only the query log, the shards and the present table files. An operator who waited for them could still destroy the last copy of a result, a past version, a submission or an audit event.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How the status learns of result copies | Ask the hubs for every page of the log; the heartbeat; a separate poll | A poll of counts, by peer and by that peer's epoch. A restart changes the epoch, so a stale count cannot vouch for an empty disk. Any coordinator can answer, and the scheduler is not involved. |
| When `/health` waits for copies | Always; only after a start | After a start. A node that lags one commit must stay in its load balancer. Replacing nodes in turn is still safe, since each has copied from all others before the next one stops. |
| An unreachable peer | Wait for it; skip it | `/health` skips it, and the status says no. Otherwise one lost node would keep every restarted one unhealthy. |
| Where audit events are durable | In the query log; on the local disk; on any coordinator | On any. Sign-ins and refusals must not fill the log or need a majority, and one full disk must lose nothing. |
| A stuck leader | Fix each cause; a watchdog | Both. The watchdog reuses `Finish`, which the term and the membership version already fence. |
