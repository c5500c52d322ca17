# Bug 1224: a recovery gave up the writes of a member that the copies list as a learner

- **Found by** a model tester.
- **Symptom.** Three voters returned to copies from before a replica's promotion. `accept-unverified-disks` succeeded beside that paused voter, and its writes were lost.
- **Cause.** The command took the roles and the members from disks that can be old copies. It also took a failed TLS handshake for a stopped member ([bug 102](bug-102-recovery-ignores-running-voter.md)).
- **Fix.** It asks every member, whatever its role, and those that only a host record has. Only a refused or unanswered connection attempt, or the response of another program, counts as stopped, and the command prints those members first.
  It also fails if a learner's disk has a later log than every voter.
- **Tests.** `test/faults/recovery_beside_replica_test.go` and `TestLogOfUnlistedVoterWithRejectedCertificateIsUnknown`. No rule of the consensus changed, so the model is the same.
- **Cost.** A paused replica, or one that is ahead, blocks the command until it is stopped or named in `--ignore-members`.
- **Limit.** A member that was added after the copies is unknown if the host records were rolled back too.
