# Bug 413: a starved member, or one with a slow interface, fails calls and loses leases

**Found by** the project's own benchmarks.

**Symptom.** 8,000 leases expired under `cpu-quota=5%`, and a follower at 10 Mbit/s failed 5,552 writes.

**Cause.** The drain needs the processor or the link that is lacking, and accepted calls wait behind it. This is not confirmed.

**Open.** No fix has been attempted. The fixes of bug 412 may help; that was not measured.

**Test.** `TestSlowInterfaceFailsNoWrite` is an expected failure.
