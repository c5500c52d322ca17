# Bug 647: a former sole founder with a stale directory waited for running peers

**Found by** a model tester. It was a regression of the fix of [bug 113](bug-113-sole-voter-disk.md).

**Symptom.** With `--initial-cluster-state=existing` and a quarantined log, or an old copy without a reboot, the member stayed `forming` although its listed peers ran.

**Cause.** It waited as a sole voter that may be outdated. That wait ends with a refusal, which applies only to a disk that can elect itself.

**Fix** (`internal/node/member/mismatched_directory.go`). A stale disk does not wait. It cannot campaign, and catches up with the leader.

**Test.** `TestStaleDiskOfFormerSingleVoterCatchesUp`. The tester's case with a quarantine passes too.
