# Bug 2341: a burst of large writes stays at a member with a capped link (fixed)

**Found by** a model tester, on real processes, as a regression of the fix of [bug 2213](bug-2213-copies-overload-the-uplink.md). No release has it.

**Symptom.** The link to the client's member fell to 5 Mbit/s during 25 puts of 500 KB. They timed out in 7 of 18 rounds, while the client's own link was almost idle.

**Cause.** The first copies queued on the healthy connection for 0.5 s, which counted as a saturated uplink. Each suppressed copy renewed that state, also after that queue had ended.

**Fix.** That state is removed. A copy waits only while its own target has a queue. No put failed in 10 rounds, and the burst took 1.2-1.9 s.

**Cost.** Without that state, one of 15 runs of bug 2213's case has not recovered. With it, none of 7 failed to.

**Test.** The case "slow member in a burst" of `hedging.TestQueuedCallIsCopiedUnlessTheUplinkIsSaturated` fails without the fix. It replaces a case that required this bug.
