# Bug 646: a restarted member stopped a new cluster on a removed founder's machine

**Found by** a model tester.

**Symptom.** A founder was removed and emptied, and formed a new cluster of one. Each restart of a member of its former cluster made it exit with `previous-cluster`.

**Cause.** A starting member dialed the members of its directory's first configuration for a second, and the founder took that dial as proof that it had been [wiped](bug-112-wiped-founders.md).

**Fix** (`internal/node/member/node.go`, `previous_cluster.go`). A member starts with the peers of its applied configuration. A dial does not count if the dialer's log has the removal of the member that it expects.

**Test.** `TestRestartedMemberDoesNotStopNewClusterOfRemovedFounder`.

**Second fix** (`internal/node/member/host_record.go`). A dialer that was down lacks the removal, but the founder knew of it. A member that exits as removed now records that in `--marker-dir`,
and a later member of another cluster ignores dials that expect it. `TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedFounder` fails without it. It costs one small file for each removal, until a reboot.

**Limit.** A dialer that lacks the removal still stops a new cluster with the same token and URL if the founder has rebooted, was down at its removal, or ran an earlier release then.
Another `--initial-cluster-token` prevents that.

No fix is possible then. Both have the same files, flags and messages if the founder was never removed, only wiped.
Then the founder must stop, or it serves an empty store in place of its cluster's.

**Expected failure.** `TestMemberThatMissedRemovalDoesNotStopNewClusterOfRebootedFounder`.
