# Bug 792: no leader, and no advice, beside a stale disk with the longest log

**Found by** the long check at 64c1e05, in simulator seed 1799506636145, at cluster version 1. Later versions had it too. It was not tried on real processes.

**Symptom.** After a power loss and one `accept-unverified-disks`, four unverified members of five elected no leader for about 20 s, and status named no command.

**Cause.** The command required the longest log, which only a stale disk had. The four were a quorum without the command, so `endBlockingAcceptance` should have ended it.
It took the stale member for one that could lead, because that member answered polls.

**Fix.** It now reads the flag with which that member's own polls say that it cannot campaign.

**Test.** `raft.TestStaleLongestLogDoesNotProlongAcceptance`. The seed no longer reaches the state, because the simulator has no version 1.
