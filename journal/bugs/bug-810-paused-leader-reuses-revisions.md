# Bug 810: a paused leader reused revisions

- **Found by:** a model tester.
- **Symptom:** While the leader was paused, the others elected one of them and wrote revisions 3 to 5. They were then rolled back to copies from the first term. The leader resumed, and no revision was skipped.
- **Cause:** Only an election jumps. A pause does not count against check-quorum, and all voters are a quorum, so the leader committed with the copies and promoted them.
- **Fix:** A leader steps down once a majority of the voters answers with unverified disks, unless its own jump is yet to commit. A leader may always step down, so the model needs no new rule.
- **Test:** `raft.TestPausedLeaderJumpsAfterRollbackOfLaterTerm`.
