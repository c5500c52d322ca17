# Bug 709: a member of cluster version 3 kept history that a recovery in version 1 had abandoned

A model tester found that the fix of bug 694 tested only the receiver's cluster version. The source's now counts too:
`snapshot.TestMemberOfClusterVersion3KeepsNoVersionAbandonedInVersion1`. The member answers correctly, but imports instead of stopping, as in the rest of bug 694.
[Bug 707](bug-707-discard-after-recovery.md) has the cost.
