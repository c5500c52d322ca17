# Bug 306: a catch-up does not finish under loss or jitter

**Found by** model testers of 04687cf.

**Symptom.** Under 30% loss at most 8 of 150 MB arrived in two minutes. Jitter of 0-10 ms blocks it from 8 MiB/s of writes.

**Cause.** A transfer uses one TCP connection, `transport/pacer.go` takes jitter for a queue, and a slow source is never replaced.

**Open.** No fix has been attempted. It needs the loss-tolerant channel or parallel connections.

**Test.** `TestCatchUpFinishesUnderLoss` is an expected failure.
