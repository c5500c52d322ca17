# Bug 2361: a leader of five with two lossy links never handed off (mostly fixed)

- **Found by** a model tester, with real processes. The fix of bug 1286 caused it.
- **Symptom.** With 60% loss on two of the leader's four links, two followers could not catch up, and every member was healthy. The p99 of watch events rose from 61 to 504 ms.
- **Cause.** Two clean links excused any loss on the other two, whichever end was at fault.
- **Fix** (`health/rules.go`). They no longer do if both peers have no loss or silence on their links to other voters, as capped members have.
  In one run of the tester's case, the leader handed off after 0.9 s, and no follower was behind.
- **Timing.** Only the long window counts such links, because the short one reacts before others report a capped peer as unresponsive.
  A peer's fault is remembered for one long window, because others discard their counts after a silence, while this member keeps its own.
- **Cost.** The handoff needs about 25 lost probes on each link.
- **Open.** A leader still stays if one of the two peers has a second faulty link. `routing.TestLeaderWithTwoLossyLinksHandsOffBesideAnotherLossyLink` is its expected failure.
- **Tests.** `routing.TestLeaderOfFiveWithTwoLossyLinksHandsOff` and `TestRecoveryOfTwoCappedSendersOfFiveCausesNoHandoff`.
