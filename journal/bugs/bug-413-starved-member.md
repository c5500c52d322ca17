# Bug 413: a starved member, or one with a slow interface, fails calls and loses leases

**Found by** the project's own benchmarks.

**Symptom.** 8,000 leases expired under `cpu-quota=5%`, and a follower at 10 Mbit/s failed 5,552 writes.

**Cause.** The drain needs the processor or the link that is lacking, and accepted calls wait behind it. This is not confirmed.

**Partial fix.** A starved member [spends its CPU time on leaving](../leaving-quickly.md). Writes that it has accepted still wait for its log, and nothing has changed for a slow interface.

**Test.** `TestSlowInterfaceFailsNoWrite` and `TestDrainOfStarvedMemberFailsNoWriteAndLosesNoLease` may fail.
