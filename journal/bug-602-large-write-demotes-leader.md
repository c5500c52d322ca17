# Bug 602: one large put makes successive leaders step down

**Found by** a model tester of the core.

**Symptom.** Four puts of 1.5 MB at 100 Mbit/s caused 7 and 12 terms. Puts of 30 MB at 50 MB/s never committed.

**Cause.** `raft/leader.go` steps down after two election timeouts without a commit, and bytes in transit are no progress.

**Open.** No fix has been attempted.

**Test.** `TestLargeWriteKeepsTheLeader` is an expected failure.
