# Bug 1943: the delays of stops added up along a rolling restart

**Found by** a model tester, in the review of [the rolling restart](../rolling-restart.md). It was never released.

**Symptom.** With five members and only 20 clients of the Go package, the stops took 0, 3.1, 5.8, 8.8 and 12.3 s. No call failed.

**Causes.** The Go package and the proxy replace a lost connection with one to any member, so they stayed pending until the deadline.
And peers fetch the counts only of serving members, so they took a stop's delay for part of the outage, which lengthened the next deadline.

**Fix.** A connection whose first call has the proxy's header is not pending. At the end of its delay, a stopping member makes its peers fetch its counts once more.
A periodic fetch from stopping members would not do, because the moves empty the counts that the peers must remember. In the tester's case every stop then took under 0.1 s.

**Tests.** `TestProxyIsNotAwaited` in `internal/rpc/frontend`, and `TestDelayOfAStopIsNoPartOfTheOutage` in `test/clients`.
