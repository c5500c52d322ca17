# Bug 612: an added member on another member's directory took that ID

**Found by** a model tester of the operator's tools.

**Symptom.** It served as the old member, so the documented removal of the old ID ended the new machine. No write was lost.

**Cause.** `member/bootstrap.go` compared only names, and a member that has not started has none.

**Fix** (`formation.Directory.CheckMember`). A member exits if its listed peer URL belongs to another member that has its name or has not started, according to its log or its peers' answers.
With `--initial-cluster-state=existing`, a directory with another name and address waits for the answer of a running peer.

**Test.** `TestAddedMemberDoesNotTakeIDFromAnotherDirectory`.

**Limit.** An added member with the old one's name does not wait. If its peers are down and its log predates the addition, it exits only at its next query, which follows each second until it has had a leader.
