# Bug 2002: a new client's writes take about 14 ms longer when its follower becomes slow (fixed)

**Found by** a model tester, on real processes, as a regression of [the rules for a shared delay](../shared-delay.md). No release has it, and no call failed.

**Symptom.** With 1,600 agents of the Go package and 200 ms of delay on one follower, the write p99 of the worst second was 44-45 ms, against 29-31 ms at 89e5b5f4.

**Cause.** The first samples raise the estimate of a late call in large steps (`delayEstimator.recordLatency`). One slow call can double it, and it then falls by 1/400 for each call. So a quiet client copies its writes later.

| Worst second's p99 in ms, three alternating runs | With the large steps | Without |
|---|---|---|
| Delayed follower | 44, 43, 45 | 29, 29, 31 |
| Isolated follower | 40, 39, 38 | 27, 20, 28 |
| Frozen follower | 55, 25, 29 | 26, 25, 32 |

CPU steal was up to 8%. The tester's own runs showed no difference for an isolated follower.

**Fix.** A large step needs at least two late samples, and more than half of all so far. Without any large step, a quiet client of a slower cluster would take healthy writes for late ones for minutes.
The fleet's latency was not measured again.

**Test.** `hedging.TestOneSlowEarlyCallRaisesTheCopyDelayLittle` was an expected failure. `TestQuietClientLearnsTheLatencyOfItsClusterFromFewCalls` still passes.
