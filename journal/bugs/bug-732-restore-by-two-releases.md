# Bug 732: members that two releases had restored formed a diverged cluster

**Found by** a model tester. The fix of bug 211 caused it.

**Symptom.** The cluster formed and served with unequal auth revisions, and then its minority exited as `diverged`.

**Cause.** A restore now bumps the auth revision too, but the origin that forming members compare covered only the file and the bump.

**Fix.** With a bump above 0 the origin differs from that of earlier releases, so no cluster forms, and the error names the remedy.

**Test.** The case "another release" of `backup.TestMembersWithDifferentDataDoNotFormACluster`.

**Cost.** None: restored directories keep their recorded origin.
