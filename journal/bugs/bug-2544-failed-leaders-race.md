# Bug 2544: a member with stalled links won election after election (fixed)

- **Found by** a model, with simulator seed 1799710003106 at 90fcdd94. It was not tried on real processes. No safety check failed.
- **Symptom.** Of five voters, one was down and one had stalled channels. For 10 s no request succeeded, because the latter won eight terms in a row.
- **Cause.** Of the three healthy voters, one had the longest log, and had led without a commit under an earlier fault. Both failed leaders declined for equally long, so chance chose between them.
- **Fix** (`getDeclineDuration`). A failed leader that is also degraded waits two more election timeouts. No rule for votes changes, and `model/` has no timers.
- **Cost.** If only such a member can win, the election takes that much longer. Two failed leaders that are both degraded, or both not, still race.
- **Test.** `raft.TestHealthyFailedLeaderCampaignsBeforeDegradedOnes` fails without the fix. With it, the seed elects the healthy member in the second term.
