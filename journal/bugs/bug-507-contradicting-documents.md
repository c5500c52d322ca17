# Bug 507: the documents contradicted each other

**Found by** a model that listed the promises.

**Symptom.** They disagreed in 13 places at 04687cf.

**Cause.** Limits were added to one page and not to the others.

**Fix.** Each place now says what the named code or test shows. They were settled by reading these, not by new runs.

| Place | Settled as |
|---|---|
| Token key | In data directories, and in no backup (`backup/format.go`) |
| Moved streams | They return gradually (`routing.TestStreamsReturnOnlyAfterARecovery`) |
| Voting; empty disks | By the table of disks in `docs/internals/consensus.md`, with the exceptions of bugs 112, 113 and 127 |
| Rolling restart | No failed write in `TestRollingRestartFailsNoWrite`; a large fleet's are bug 414 |
| Latency promise | It covers disk stalls and loss; the misses under other faults are bug 413 |
| Compaction | A quota compacts without `--auto-compaction-retention` too (`member.TestCompactorChoosesRevision`) |
| Values in memory; waits for the disk | Up to the store's share; 50 ms, and then a peer (bug 301) |
| Auth on lagging members | See bug 213 |
| Redirects | clientv3 is redirected, and other calls are forwarded |
| A degraded member | It is masked, within the limits of `journal/figures/faults.md` |
| Defaults | The help says that they depend on the memory, and the manual lists all log levels |

**Test.** None: the change is only in prose.

**Left.** Where the documents promise less than the brief, the cause is another open bug, which the README lists.
