# Bug 684: a lost `member add` made a sole voter refuse its own directory

**Found by** a model tester. It was a regression from the fix of [bug 113](bug-113-sole-voter-disk.md).

**Symptom.** An addition timed out and a crash lost its entry, but the new member had already taken its ID from a peer's log.
When it dialed the only voter, at once or after the cluster had shrunk, that voter exited and wrote `diverged`.

**Cause.** Every unknown member of the cluster counted as proof of an old copy.

**Fix** (`formation.Directory.LacksSender`, `internal/node/member/mismatched_directory.go`). A description says whether its member has seen the commit of its own addition.
If not, that member proves nothing, unless it knows another voter that the directory lacks. A sole voter now rejects unknown dialers, because only a rejected one describes itself, and logs such a member.

**Tests.** `TestSingleVoterServesBesideMemberWhoseAdditionWasLost` and `formation.TestOnlyCommittedAdditionOutdatesSingleVoter`. Both variants of the tester's script hold.

**Cost.** One more byte in the description, which no release has. A member that has not caught up to its addition no longer stops an old copy.

A pause of the voter, also during its start, is [bug 702](bug-702-lost-description.md).

**Limits.** The member with the lost ID must be added again and emptied, as before. If it runs a release before 0.4.0, it describes nothing and looks like a real member, so it still stops a sole voter.
`TestSoleVoterServesBesideEarlierReleaseWhoseAdditionWasLost` is the expected failure of that case.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). `TestSingleVoterServesBesidePreviousReleaseWhoseAdditionWasLost` replaces the expected failure.
