# Bug 661: `member remove` of a dead member was refused on slow disks

- **Found by:** a model helper, as a regression of the fix of bug 304.
- **Symptom:** With writes in progress and syncs of 2 s on both running members of three, two of four removals were refused after 3.1 s: "0 of 2 voters would be active". Commit 04687cf allowed all four.
- **Cause:** The voters had 3 s to sync a new entry, which first waits for the sync in progress.
- **Fix** (`internal/consensus/raft/voter_probe.go`)**:** The sync in progress suffices, if no member had finished it at the time of the request and every active voter has received the new entry.
  The timeout is 4.2 s, and starts only once the leader has synced.
- **Test:** `replica.TestStoppedVoterIsRemovedBesideSlowDisks`. All four removals succeed on real processes.
- **Cost:** The refusal beside a hung disk takes 4.2 s instead of 3 s. The removals took 4.5 to 5.9 s, and 2.4 to 3.9 s with 04687cf, so etcdctl needs a `--command-timeout` above its default of 5 s to see the answer.
  Skipping the check for a silent member was rejected: if another voter's disk is hung, that member's return is what restores the quorum.
