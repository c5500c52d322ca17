# Bug 674: the recovery command could accept old disks in a later outage

**Found by** a model developer with the simulator (one seed of about 140,000). It was not shown on real processes.

**Symptom.** The command had ended an outage. Its leader lost the quorum 1.4 s later, and accepted a replaced machine that had returned, without a new command.
Such an election can give up writes that were acknowledged after the first recovery.

**Cause.** The member that gets the command passes it on for 10 s. If it became leader, that ended only at a tick at which its disk was still accepted, and a fast promotion left no such tick.

**Fix.** A leader stops passing the command on when it commits.

**Test.** `raft.TestCommandAcceptsNoFurtherDiskAfterItsRecovery`.

**Cost.** A second outage within those 10 s needs a second command.
