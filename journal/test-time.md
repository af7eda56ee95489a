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

## Concurrent jobs

On 32 cores the suite took 22 to 24 minutes, and left most of them idle. Maven tests a module before it compiles the next, the integration tests
waited for every module, `DifferentialIT` ran its clusters in turn, and the Python tools came last.

`bin/test` now builds once, and then runs five independent jobs, one for every six cores. On 2 cores they run in turn, as before.

| One run each, niced, on 32 cores at a load average of 150 to 300 | Time |
| --- | --- |
| Format check, lint and build | 209 s |
| Unit tests, in a run of their own | 575 s |
| Integration tests, in 5 processes | 568 s |
| `DifferentialIT` with the optimizing compiler, still one cluster at a time | 581 s |
| The fault and distributed tools | 162 s |
| All of `bin/test`, in which a failure ended the unit tests early | 795 s |

| Option | Verdict |
| --- | --- |
| A Maven for each module's unit tests | Not built. Maven 3.8 finds a sibling's classes only in its own reactor, and a filter by package could silently skip a test. |
| A network namespace for each job | Not built. It needs root, and Maven must download. The jobs' port ranges are disjoint instead. |
| `--fail-at-end` for the unit tests | It skipped eleven modules after one failure in `transport`. |

The engine's tests and `DifferentialIT` now have the optimizing compiler, which once gave a [wrong null](faults.md).
