# Bug 2740: an added member of a forced cluster joined the old one

- **Found by** a model tester of the fix of [bug 2713](bug-2713-added-member-refuses-its-cluster.md), which reopened it. The code before bug 2500's fix has it too.
- **Symptom.** That of bug 2662, for an added member whose flags also list the old members (3 of 3).
- **Cause.** Nothing makes the flags of an added member list only the forced cluster.
- **Fix.** At first the member refused the predecessor that its lineage names. The rule of [bug 2760](bug-2760-member-joins-an-older-cluster.md) has replaced that.
- **Test.** `backup.TestAddedMemberWithCorruptIdentityDoesNotJoinTheOldCluster`.
