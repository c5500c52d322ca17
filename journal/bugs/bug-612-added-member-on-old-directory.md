# Bug 612: an added member on another member's directory took that ID

**Found by** a model tester of the operator's tools.

**Symptom.** It served as the old member, so the documented removal of the old ID ended the new machine. No write was lost.

**Cause.** `member/bootstrap.go` compared only names, and a member that has not started has none.

**Fix** (`formation.Directory.CheckMember`). A member exits if its listed peer URL belongs to another member that has its name or has not started, according to its log or its peers' answers.
With `--initial-cluster-state=existing`, a directory with another name and address waits for the answer of a running peer.

**Test.** `TestAddedMemberDoesNotTakeIDFromAnotherDirectory`.

**With the old member's name** it did not wait, and ran with that ID while its peers were down. It now waits for any response from its cluster, so members that have all moved still start.
The test is `TestAddedMemberWithTheNameOfAnotherDirectoryDoesNotTakeItsID`. The cost is that a moved member with `--initial-cluster-state=existing` stays in the phase `forming` until a peer runs.
