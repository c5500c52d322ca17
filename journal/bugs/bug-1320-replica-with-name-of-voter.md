# Bug 1320: a replica with a voter's name took that voter's ID

- **Found by** a model tester.
- **Symptom.** It was added, connected as the voter, and exited at each start.
- **Cause.** `steadykv replica` builds `--initial-cluster` from the member list, and the name selects the member's own entry.
- **Fix.** The voter's entry gets no name, as in the output of `etcdctl member add` ([bug 111](bug-111-same-name-takes-id.md)).
- **Test.** `faults.TestReplicaWithNameOfVoterGetsItsOwnID`.
