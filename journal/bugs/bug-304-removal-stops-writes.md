# Bug 304: `member remove` stopped all writes

**Found by** the model testers `consensus` and `leads`.

**Symptom.** Removing one of three voters succeeded although another had a hung or full disk, was importing or had just stopped. Nothing committed afterwards.

**Cause.** The leader counted each voter that had recently answered a heartbeat.

**Fix** (`internal/consensus/raft/voter_probe.go`). Before a requested change of the voters, the leader appends an empty entry. It makes the change
only once a quorum of the resulting voters has synced that entry, and otherwise refuses. Importing members do not count.

**Test.** `TestRemovalIsRejectedBesideVoterThatCannotSync` in `internal/node/replica`. The testers' four cases hold.

**Cost.** One more sync for each change. `TestMemberFollowsLeaderWhoseRemovalIsUncommitted` relied on an isolated leader
appending a removal; it now cuts the links right after the append, and asserts the same.
