# Bug 2740: an added member of a forced cluster joined the old one (partly fixed)

- **Found by** a model tester of the fix of [bug 2713](bug-2713-added-member-refuses-its-cluster.md), which reopened it. The code before bug 2500's fix has it too.
- **Symptom.** That of bug 2662, for an added member whose flags also list the old members (3 of 3).
- **Cause.** Nothing makes the flags of an added member list only the forced cluster.
- **Fix** (`MayHaveReplaced`). Every member with a quarantine refuses the predecessor that its lineage names.
- **Open,** by reading. After two forced clusters in a row, an added member knows only the second predecessor, and can join the first if its flags list that. A member that joined under 0.5.0 knows none.
- **Left to try.** Keep the member's own cluster ID outside `identity`, which changes a format.
- **Tests.** `backup.TestAddedMemberWithCorruptIdentityDoesNotJoinTheOldCluster`; the tester's script holds. `formation.TestAddedMemberRefusesAnEarlierPredecessor` is the expected failure.
