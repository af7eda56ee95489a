# The time of the test suite

On two cores the suite is bound by CPU time, and much of that went to the optimizing compiler of short-lived JVMs. Maven, the
test JVMs and the nodes that they start now run with C1 only, and Maven builds one module for each core. No test changed.

| On 2 shared cores, one run each | CPU before | CPU after |
| --- | --- | --- |
| Format check and lint of `core`, `transport`, `storage` and `sql`, up to a warning in `sql` | 70 s | 35 s, with the serial collector too |
| Four slow unit test classes, with Maven | 122 s | 94 s |

The whole of `.ci/run` then took 1,827 s of CPU time, and 24 minutes on two cores that it shared with other work. It was not
run before the change. Two idle cores would need at least 15 minutes. The `cli` module took 13 of the 24 minutes, of which
`DifferentialIT` had 344 s and `ReplayIT` 190 s. Starting their nodes from AOT caches was not tried.
