# Bug 652: writes that had waited out an isolation timed out

**Found by** a model that restored the isolation of `TestJSONClientWaitsForItsMember` (bug 508), in 1 of 12 runs on a busy machine.

**Symptom.** Six puts that had waited on a cut-off member failed with `request timed out` just after its links healed. No answer was wrong.

**Cause.** The member sent them as soon as it heard the leader. It learned only 340 ms later that it needed an import, which makes the outcome of every sent write unknown.

**Fix.** A follower that finds a leader sends no new write until it has committed as far as that leader had. If an import begins first, the writes are redirected, or wait again.

**Test.** `sim.TestWriteAtTheEndOfAnIsolationHasAKnownOutcome`, which fails without the fix if the leader's messages are 30 ms late.

**Cost.** Such writes commit after the catch-up instead of during it. Their answers needed that catch-up already. The latency was not measured.

**Left.** A write that was sent before the isolation still has an unknown outcome after an import, as in etcd.
A delayed first message from the leader caused [bug 676](bug-676-waiting-write-after-delayed-message.md).

**Seeds.** With the fix, 2,499 of 2,500 seeds passed. In seed 1802, members with a buffer of 8 KiB and syncs of 15 ms kept switching between `serve` and `forward` under load,
so they never all served at once, even in the 3 s without a leader change, when the fix is inactive. Its parameters passed 240 other schedules both with and without the fix.
It is an overload of a log of 4 KiB, which holds about three entries, and no outage: at e224c60, 757 writes were acknowledged in 8 s, at most 150 ms apart. All members served 0.6 s after the load paused.
