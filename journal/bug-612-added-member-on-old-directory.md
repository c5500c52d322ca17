# Bug 612: an added member on another member's directory takes that ID

**Found by** a model tester of the operator's tools.

**Symptom.** It serves as the old member, so the documented removal of the old ID ends the new machine. No write was lost.

**Cause.** `member/bootstrap.go` compares only names, and a member that has not started has none.

**Open.** No fix has been attempted.

**Test.** `TestAddedMemberRefusesTheDirectoryOfAnother` is an expected failure.
