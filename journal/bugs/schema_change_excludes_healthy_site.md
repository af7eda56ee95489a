# A schema change makes `exclude` leave out healthy stores

**Found by:** a recorded run under load, and then in 4 of 4 scripted ones. **It is open, and has no test.**

**Symptom:** For about 2 s after a cluster's first schema change, on a busy machine, answers with `exclude` left out up to all six stores. They were exact, and listed those sites. During an outage, a few stale answers named healthy stores as lagging at such a time.

**Cause, by reading:** `RetryPolicy` excludes a site after two failed attempts, unless the heartbeats show it as reconnecting. A site that has connected, but cannot serve yet, is not. It is a remainder of [hub_restart_excludes_healthy_sites](hub_restart_excludes_healthy_sites.md).

**To try:** Count no failure towards `repeatedlyFailedSites` within 5 s of a change. There was no time to confirm the cause.
