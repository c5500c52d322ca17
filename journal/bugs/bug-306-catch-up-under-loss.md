# Bug 306: a catch-up does not finish under loss or jitter

**Found by** model testers of 04687cf.

**Symptom.** Under 30% loss at most 8 of 150 MB arrived in two minutes. Jitter of 0-10 ms blocked it from 8 MiB/s of writes.

**Cause.** A transfer used one TCP connection, `transport/pacer.go` took jitter for a queue, and a slow source was never replaced.

**Fix.**

- From 10% loss the stream uses the peer's sequenced channel, through package `tunnel`. This needs cluster version 3.
- A delay that remains at the pacer's lowest rate for 0.5 s is not the transfer's own queue. The pacer adds it to its threshold for 30 s.
- A source below 2 MiB/s is left for one that is untried or was twice as fast (`snapshot/source_rate.go`). If all are slow, the transfer stays with one.

Both reproductions now finish, in 37 s (loss) and 32 s (jitter) including their set-up, on a busy machine. Before, neither finished in 120 s.

**Cost.** In a tunnel, log entries to the same member can queue behind 512 KiB. The pacer also tolerates a lasting queue that other traffic causes.
On a link that is slow to all sources, each one is tried for 10 s, at most every two minutes.

**Left.** Where UDP is blocked, and below cluster version 3, the transfer still depends on TCP.

**Tests.** `TestCatchUpFinishesUnderHeavyLoss`, which fails without the fix, `TestPacerTellsDelayFromItsOwnQueue` and `TestSlowSourceIsReplacedOnlyByAFasterOne`.
`TestCatchUpFinishesUnderLoss`, the former expected failure, passes with and without the fix, and remains as an ordinary test.
