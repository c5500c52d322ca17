# Bug 502: the variables of `etcdctl member add` were refused

**Found by** the model testers `consensus` and `operator`.

**Symptom and cause.** etcdctl prints a member that has not started as `=URL`, and the parser required a name.

**Fix.** With `--initial-cluster-state=existing`, each such entry is a member without a name. It costs nothing.

**Test.** `TestAddedMemberStartsWithVariablesOfEtcdctl`. The testers' two cases hold.
