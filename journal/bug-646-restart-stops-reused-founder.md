# Bug 646: a restarted member stopped a new cluster on a removed founder's machine

**Found by** a model tester.

**Symptom.** A founder was removed and emptied, and formed a new cluster of one. Each restart of a member of its former cluster made it exit with `previous-cluster`.

**Cause.** A starting member dialed the members of its directory's first configuration for a second, and the founder took that dial as proof that it had been [wiped](bug-112-wiped-founders.md).

**Fix** (`internal/member/node.go`, `previous_cluster.go`). A member starts with the peers of its applied configuration. A dial does not count if the dialer's log has the removal of the member that it expects.

**Test.** `TestRestartedMemberDoesNotStopNewClusterOfRemovedFounder`.

**Limits.** A dialer that lacks the removal, because it was down or its log is in quarantine, or that runs an earlier release, still stops a new cluster with the same token and URL.
Another `--initial-cluster-token` prevents that. A founder that starts empty within a second of its removal exits once, because its peers still dial it.

No fix is possible for a dialer that missed the removal. It and the empty founder have the same files, flags and messages if the founder was never removed, only wiped.
Then the founder must stop, or it serves an empty store in place of its cluster's.

**Expected failure.** `TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedFounder`, for a dialer that was down.
