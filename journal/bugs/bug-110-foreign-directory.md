# Bug 110: another cluster's data directory was served

**Found by** the model tester `operator`.

**Symptom.** An added machine that had once run alone, and a member on a volume of another running cluster, passed `/readyz` and acknowledged writes.

**Cause.** The check needed a majority of `--initial-cluster`, counting the member itself, and ended with the first leader, also a foreign one.

**Fix** (`formation.Directory`, `internal/node/member/mismatched_directory.go`). A listed peer outside the directory's cluster now suffices, unless as many confirm the directory.
The member waits for an answer if its directory knows none of the listed addresses, or if it is a sole voter that is told to join
members which it never had. It keeps asking after it has a leader. A member that lists only itself stops when a cluster dials it under its name, if the directory has another name and address.

**Tests.** `TestAddedMachineDoesNotServeItsFormerStore` and `TestMemberDoesNotServeVolumeOfRunningCluster` in `test/faults`. The tester's three cases hold.

**Cost.** A sole voter whose flags already list future members, with `--initial-cluster-state=existing`, waits for them at a restart. Its log and status say so.
