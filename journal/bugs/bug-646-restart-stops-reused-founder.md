# Bug 646: a restarted member stopped a new cluster on a removed founder's machine

**Found by** a model tester.

**Symptom.** A founder was removed and emptied, and formed a new cluster of one. Each restart of a member of its former cluster made it exit with `previous-cluster`.

**Cause.** A starting member dialed the members of its directory's first configuration for a second, and the founder took that dial as proof that it had been [wiped](bug-112-wiped-founders.md).

**Fix** (`internal/node/member/node.go`, `previous_cluster.go`). A member starts with the peers of its applied configuration. A dial does not count if the dialer's log has the removal of the member that it expects.

**Test.** `TestRestartedMemberDoesNotStopNewClusterOfRemovedInitialMember`.

**Second fix** (`internal/node/member/host_record.go`). A dialer that was down lacks the removal, but the founder knew of it. A member that exits as removed now records that in `--marker-dir`,
and a later member of another cluster ignores dials that expect it. `TestMemberThatMissedRemovalDoesNotStopNewClusterOfRemovedInitialMember` fails without it. It costs one small file for each removal, until a reboot.

**Third fix.** The [host record](../host-record.md) of the removal outlasts a reboot. A founder that was down at its removal writes it when a former peer reports the removal. The same test covers both.

**Limit.** A reinstalled founder has no record, and equals a wiped one. Another `--initial-cluster-token` prevents its stop.
