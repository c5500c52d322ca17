# Bug 2771: a member of a new, empty cluster joins the old one after a corrupt identity (open)

- **Found by** a model tester of the fix of [bug 2760](bug-2760-member-joins-an-older-cluster.md). The code before that fix has it too.
- **Symptom.** That of bug 2662, if the member's cluster began empty at reused peer URLs (2 of 2).
- **Cause.** `FollowsCluster` applies only to a cluster that has replaced members.
- **Left to try.** Apply it to every cluster. That would prevent repairs in any cluster whose members' epochs differ, and nobody has checked that for plain clusters and earlier releases. It was not attempted, for lack of time.
- **Test.** `formation.TestSuccessionOfAnEmptyClusterFollowsAnEarlierCluster` is the expected failure.
