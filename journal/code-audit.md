# Audit of the code outside the simulator

## Problem

The simulator drives everything from `replica` down. Start-up, the client API, TLS, backup and the catch-up driver run only
in real processes, so they were read line by line by someone who had not written them. Each suspicion became a test.

## Bugs

| Bug | How it was found | Why the tests missed it | Test |
|---|---|---|---|
| **Data loss.** The only member of a cluster, with a corrupt `identity` file, quarantined its data, formed an empty cluster, elected itself and deleted the quarantine. | Reading: the check for a sole corrupt member ran only on the branch that has an identity. Reproduced on a process. | That file was corrupted only in a cluster of three, where the member rejoins. | `TestCorruptOnlyMemberRejectsToStartAndKeepsItsFiles` |
| The founder of a cluster that had grown, such as kubeadm's first node, refused to start after corruption and asked for a backup, although its peers were healthy. | Reading: an emptied directory has only the initial configuration. Reproduced. | Corruption tests used clusters that were formed whole, and growth tests corrupted nothing. | `TestCorruptInitialMemberOfGrownClusterIsRepairedFromPeers` |
| Restored members with `--initial-cluster-state=existing`, as every member that once joined has it, waited without end. etcd ignores the flag after a restore. | Reading the restore procedure with kubeadm's manifests. Reproduced. | The harness restores members that all have `new`. | `TestRestoredMembersFormAClusterDespiteStateExisting` |
| `Snapshot` failed with an unknown error on a member that was backfilling history, and a corrupt value that it found started no repair. | Comparing the handlers that read the store. Reproduced. | No test held a member in its backfill. | `TestHistoryIsServedDuringItsBackfill` |
| Any local user could create `/dev/shm/steadykv` first, and then make a current disk stale or a rolled-back one verified. | Reading. | Every test has a private marker directory. | `TestMarkerThatAnotherUserControlsIsRejected` |
| `--client-cert-auth` was accepted without a word beside an `http` client URL, where etcd warns, and even when only a metrics URL used TLS. | Comparing the flag checks with etcd's. | The tests used one scheme for all URLs. | `TestClientURLWithoutTLSIsReported` |

The first three share a cause: the fault tests start from a cluster that was formed whole, and never varied that history.

## Suspicions that the tests did not confirm

| Suspicion | Test |
|---|---|
| An odd request reaches a nil machine before start-up, or becomes a command that no member can apply, so that all quarantine their data. Three runs of about 28,000 random calls found none. | `TestRandomRequestsDoNotStopAMember` |
| A repair restart frees off-heap memory under a blocked backup, a scrape or a read, applies a write twice, or leaks goroutines. | `TestRepairUnderOpenCallsLeavesNoGoroutine` |
| A caller with no, a foreign, a revoked or a wrongly named certificate gets something from a port. | `TestOutsidersGetNothingAndChangeNothing` |
| A resumed TLS session outlives the removal of its authority. | `TestAuthorityIsReplacedWithoutARestart` |

The first version of the random test sent nothing after its first call: it did not end the request stream, so that call
used up the deadline. It now requires a minimum number of successful calls.

## The Lock and Election services

Their generated code is in etcd's server module. Linking that is ruled out, and a generated copy would register the same
protobuf names twice in tests that link both, so `api/lock_schema.go` builds unregistered descriptors at start-up. The
handlers are clients of their own member over the gateway's pipe, which gives them permissions and routing without a
second code path. clientv3's `concurrency` package was not used, because it adds clientv3 and zap to the server and opens
a keepalive stream for every call. `test/compat/lock_test.go` runs the same expectations against etcd.

## Left as it is

- A member that has received no data yet has no users, so it answers `Status`, `MemberList` and `Hash` to any caller that passes TLS.
- A peer certificate is full access, including the right to name the user of a forwarded call.
- A corrupt `identity` file costs the whole directory, although the data beside it may be intact.
