# Bug 651: in cluster version 1, a wipe while a voter is added leaves no leader

**Found by** simulator seed 61012190, whose case the simulator then excluded (bug 508). It is shown in the simulator only.

**Symptom.** One of three voters is wiped just after a fourth is added, and the leader restarts. No leader is elected, and status names a restore. The two other disks keep their data.

**Cause.** In cluster version 1 an added voter counts at once, so two of four voters have no data.

**Why it stays.** Members of release 0.2.0 count that voter, so a newer member cannot use another quorum beside them. From version 2 on, an added voter counts only once it has caught up.
Until then, add a learner and promote it.

**Tests.** `TestErasureWhileAVoterIsAddedNeedsNoOperator` and, expected to fail, `TestWipeWhileAVoterIsAddedInVersion1NeedsNoOperator`.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
