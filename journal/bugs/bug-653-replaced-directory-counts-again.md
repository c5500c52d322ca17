# Bug 653: under cluster version 1, a stale directory could count before its second promotion committed

**Found by** a model developer who added the directory tags of [bug 114](bug-114-replaced-machine-in-version-1.md) to `model/`. It was shown there and in `internal/consensus/raft`'s tests, not on real processes.

**Symptom.** A replaced machine keeps running, returns and is promoted again, while its replacement still runs. Its leader could commit with it alone, while the
replacement and the third member elected another leader. The model shows diverging logs, and two leaders of one term.

**Cause.** A process keeps its incarnation and its tag when it becomes stale. Once the tag was named again, three kinds of old knowledge looked current:

- A delayed response from before it became stale made it count as verified.
- A new leader whose commit index lagged took its promotion from before the replacement for the latest one.
- A delayed response from while it was stale led to the promotion of a directory that had been verified since.

Generations are not affected: a foreign disk draws a new one.

**Fix.** A leader counts such a directory as stale until it has committed the promotion, ignores a committed promotion that an uncommitted change of the tag follows,
and promotes another tag only on a response whose commit index covers the latest configuration. No format changes.

**Tests.** The first three of `internal/consensus/raft/tag_return_test.go`, and one weakened case of `model/check quick tag` for each rule.
With the rules, the model finds no violation in 14 million states (three voters, one replacement, two elections, four entries).

**Cost.** Under version 1, the promotion of a new directory waits until that member knows the latest configuration as committed.

**Left.** The leader must run this release.
