# Bug 671: a leader with lossy links stays while two of the other running voters are unverified

**Found by** a model developer with the simulator (one seed of about 100,000). It is open. No data is lost.

**Symptom.** Of five voters, one was cut off, two had rebooted, and the leader's links were lossy. For 10 s no request was answered in time,
each handoff failed, and status named no cause.

**Cause.** Until the two are promoted, a quorum needs all four running voters. The leader kept appending requests faster than its links carried them,
so the promotions and the successor's vote waited behind over 500 entries. Entries still arrived, so it counted as making progress.

**Attempt.** No fix was built. Stepping down cannot help: the same member has the longest log, and its vote is needed.
A fix must limit the uncommitted entries by the rate of commits, which changes the admission of writes on every cluster.

**Workaround.** Repair the links or start the fifth member. Otherwise stop the leader; the other three are then a bare majority for `accept-unverified-disks`.

**Test.** `raft.TestSlowLeaderBesideUnverifiedDisksIsReplacedOrReported` is the expected failure.
