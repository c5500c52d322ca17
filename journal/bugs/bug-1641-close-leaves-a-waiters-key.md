# Bug 1641: Close of the Go package's client left the key of a waiting Lock (fixed)

**Found by** a model tester of the fix of bug 1480. No release has it.

**Symptom.** After `Close` during a waiting `Lock` or `Campaign`, the key blocked later contenders until its lease ended. In 0.5.0 the member deleted it.

**Cause.** Those calls now run in the client, and delete their keys over the connection that `Close` had just closed.

**Fix.** `Close` first cancels them, and waits until they have returned (`embedded/lock_calls.go`). clientv3 has no hook for that, but it closes `Client.Lease`
after its context and before its connection. So the package wraps that field.

| Rejected | Reason |
|---|---|
| Keep the transport open in the background | Most programs exit right after `Close`. |
| Revoke the lease | It may have other keys. |

**Cost.** With a waiter, `Close` takes one write, or up to 4 s if the cluster is unreachable. A program that replaces `Client.Lease` must pass `Close` on, as the package `namespace` does.

**Test.** `failover_test.TestCloseDeletesTheKeysOfWaitingLockAndCampaignCalls` fails without the fix.
