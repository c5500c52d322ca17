# Bug 1931: after a short loss of its link, a fleet's client missed a frozen member for up to 10 s (fixed)

**Found by** a model tester, on real processes, as a regression of [the backoff from a shared delay](../shared-delay.md). No release has it.

**Symptom.** With 4,000 streams a member, the clients' link dropped its packets for 1.5 s, and one follower froze 3 s later. Range reads timed out, events were 9.6 s late, and after a loss of 3 s leases with a TTL of 10 s expired.

**Cause.** The estimate of the shared delay stayed at 1 s however fast the responses were, and so pings were 8 s apart. Only a ping moves a stream or copies a range read. The timer of the idle probe included the same backoff.

**Fix.** Prompt pings end the estimate, as [bug 1930](bug-1930-earlier-delay-postpones-a-dial.md) describes with the cost. The backoff now skips idle probes and leaves their timer alone, so they resume when it ends.

In the tester's case the slowest range read took 36 ms, the latest event 0.8 s, and the longest gap between renewals 4.1 s. At 89e5b5f4 those were 69 ms, 1.0 s and 3.8 s.
A member that freezes within 0.4 s of the link's recovery still delays calls by up to 1.6 s, against 22 ms. No call or lease failed. These are single runs.

**Tests.** `hedging.TestFleetLeavesFrozenMembersAfterASharedDelay` and `upstream.TestSharedDelayDoesNotExtendTheIdleTimer` fail without the fix.

**What it left.** Members that froze before the first check, which comes up to 1 s after the delay, were still left later than at 89e5b5f4. `hedging.TestFleetLeavesMembersThatFreezeJustAfterASharedDelay` shows it. Its 250 modeled clients lose their link for 1.5 s, and the members freeze 0.3 s later:

| Frozen members | Slowest range read | 89e5b5f4 |
|---|---|---|
| 1 | 1.7 s | 27 ms |
| 2 | 5 reads time out after 5 s | 1.2 s |

**Second fix.** That test now passes, with its limits of 1 s and 2 s. It was not run on real processes.

- The first late call after a shared delay pings at once, and that round is the first check. In `TestFleetAddsLittleToASaturatedNetwork` the pings stay at about 8,300.
- The timeouts had another cause. The client dialed a third member, closed it as excess because the two silent ones were not suspect yet, and dialed again at once, for 4 s. A new connection now counts as a comparison before any is closed.
