# Bug 2614: a lagging voter that kept its disk hid a rollback of the others

- **Found by** a model tester, as a remainder of [bug 2120](bug-2120-rollback-to-version-3.md).
- **Symptom.** In a held cluster version 3, one voter stopped, and the others wrote and returned to snapshots. The first had the longest log and won. The revision fell from 23 to 4 (4 of 4 runs).
- **Cause.** `findLostCommit` read only the leader's host record, which rightly showed no loss.
- **Fix** (`findCommitMissingFrom`). A vote carries the voter's recorded commit index if the candidate's log lacks it. A leader without a verified majority then compacts and skips, as for its own record.
- **Stale records.** One voter's record must not make a plain power loss compact. The record now has the member's term, and counts only if the candidate's log has no later term.
  Within one history, such a log has every earlier commit. A shorter one therefore began after the rollback. Release 0.4.0 skips no terms, so this misses [bug 2690](bug-2690-record-of-an-undone-upgrade.md).
- **Formats.** The term is in a field of the record that was 0, and the index in a field of the vote that was 0. Earlier releases read neither, and a record without a term counts only on the leader.
- **What remains.** A voter's record of a lost jump does not count. No entry of version 3 exceeds it, and a rise needs the record before the election ([bug 2611](bug-2611-rise-past-a-late-voter.md)).
  A voter's record also stops counting once a leader has missed the rollback and appended an entry. Both are part of bug 2120.
- **Tests.** `raft.TestUnverifiedElectionInClusterVersion3CompactsOnlyIfTheLogLacksAVotersCurrentCommit` failed before the fix, and has a stale record too. The tester's script skips revisions with three and five voters, in one run each.
