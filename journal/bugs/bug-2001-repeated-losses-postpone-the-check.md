# Bug 2001: after several short losses of its link, a fleet's client missed a frozen member for seconds (fixed)

**Found by** a model tester, on real processes, as a gap in the fix of [bug 1931](bug-1931-earlier-delay-hides-a-frozen-member.md). No release has it.

**Symptom.** With 4,000 streams a member, the clients' link dropped its packets three times for 1.5 s, 7 s apart. One follower froze 3 s later. Range reads timed out, and renewals of leases with a TTL of 10 s were up to 9.8 s apart.

**Cause.** The time until the next check of the shared delay doubles with each ping of a check. `checkSharedDelay` kept that count through the cooldown, also after a check that both members had passed. So each loss made the next check four times later, up to 5-10 s.

**Fix.** A check that leaves no ping unanswered resets the count.

| The tester's case | Runs | Slowest range read | Latest event | Longest gap between renewals |
|---|---|---|---|---|
| Before | 1 | timeout | 7.7 s | 9.8 s |
| After | 3 | 29-55 ms | 0.9-1.0 s | 3.9-4.1 s |
| 89e5b5f4 | 1 | 24 ms | 1.4 s | 4.1 s |

With two frozen members after four losses of 0.5 s, calls took at most 1.2 s and none failed, in one run.

**Cost.** One ping for each member after each delay comes sooner. The counts of `TestFleetAddsLittleToASaturatedNetwork` are unchanged, also with 40 other seeds for the faults.
With 20 of those seeds a client dialed a voter, 26 times in all, both before and after the fix. The scaled overload of bug 1080 was not repeated.

**Rejected.** Resetting the count after every check that ends the estimate, also with a silent member, made a client of that test dial a voter.

**Test.** `hedging.TestEndedSharedDelaysDoNotPostponeTheNextCheck` fails without the fix.
