# Bug 1422: a replica of a dead cluster stopped the restored members

- **Found by** a model tester.
- **Symptom.** The restored or forced members started within 2 s of the old voters' stop, or of a replica's resumption. They exited for good, because the old cluster "still serves".
- **Cause.** A member reports that it serves until it notices the loss of its leader, and one such report wrote `conflict`.
- **Fix.** A restored member waits after a learner's report, and stops unless the learner withdraws it within 5 s and five election timeouts.
  The first version did that for voters too, and took silence for a withdrawal ([bug 1552](bug-1552-restore-forgets-serving-report.md)).
- **Rejected.** Ignoring learners: a replica may be the only member of a serving cluster that the restored one reaches, and a resumed voter reports the same.
- **Tests.** `test/backup/remaining_replica_test.go`.
- **Cost.** A member that was restored by mistake, and reaches only replicas, exits 5 s later. It forms no cluster meanwhile.
