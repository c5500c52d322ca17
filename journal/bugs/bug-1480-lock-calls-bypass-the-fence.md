# Bug 1480: the Go package's canceled Lock and Election calls overtake its next write (fixed)

**Found by** a model tester, on real processes without a fault.

**Symptom.** 49 of 14,831 canceled calls of `Unlock`, `Resign` or `Proclaim` undid the client's next put. In a cut peer link, any of them could.

**Cause.** The package passed those services on to a member over the plain gRPC connection. Their writes had no fence.

**Fix.** As in the proxy, the five methods that write run in the client, and their KV and Lease calls take the fence. `lockservice` is only a client, so it moved to that layer.
A static JWT that expires during a wait uses a lock token. The package needs no further module.

| Rejected | Reason |
|---|---|
| Pass the fence to the member's lock service | A waiting call writes again much later, when its number is long refused. Members of 0.5.0 would ignore it. |
| Translate only `Unlock`, `Resign` and `Proclaim` | A canceled `Lock` or `Campaign` could still create its key after a later delete. |

**Cost.** No member notices the death of a waiter, so its key stays until its lease ends, as with clientv3's `concurrency`. A canceled waiter returns only after it has deleted its key, or after 3 s.
The client's interceptors see the inner calls too.

**Tests.** `failover_test.TestCanceledLockOrElectionCallDoesNotOvertakeALaterWrite` fails without the fix.
`TestLockServiceWaitsCleansUpAndReportsErrorsAsAMemberDoes` and `auth_test.TestWaitingLockInThePackageOutlastsItsJWT` cover what must not change.
