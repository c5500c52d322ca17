# Compatibility testing

## Problem

The store was written from etcd's API and source, and its unit tests compare it with a model that has the same
author. A misreading of etcd would pass them all. The tests in `test/compat`, `test/kubernetes` and `test/clients` use
references from outside: a real etcd 3.7.4, Kubernetes' own suite, and real clients.

## Design of the differential test

- Each request goes to one etcd and to the next of three steadykv members, so a stale read on a follower also fails.
- Twelve keys make overlaps and ties frequent. About 19% of the requests fail, with equal codes and texts.
- Watch events are compared per watch after a progress response, because their grouping depends on timing. This also
  precedes each compaction, or timing would decide which watches end as compacted.
- It uses plain gRPC connections. clientv3 hides watch IDs and retries errors, and a member that lags by 0.5 s on a busy
  machine ends clientv3's streams on purpose.

CI runs 4 seeds of 3,000 steps. The longest run with the final generator had 26 seeds of 6,000 steps: 164,673 requests and
308,857 events, with no difference.

## Bugs in steadykv

| Bug | Found by | Fix |
|---|---|---|
| `RangeStream` with a sort target but no sort order returned key order. | All four first seeds, within 1,500 requests | It returns the result of Range. |
| `--max-request-bytes` was checked on receipt. etcd checks it when it proposes, so it serves reads of up to 2 MiB and reports an invalid request first. | The limits test | The check moved to the proposal. |
| A watch from the compact revision got a PUT with its previous value. Kubernetes' `RunTestWatchFromZero` expects an error, which on etcd comes from the missing `prev_kv`. | The storage suite | See below. |

The third conflicts with https://github.com/etcd-io/etcd/issues/10681, which asks for `prev_kv` on a DELETE at the compact revision.

| Option | Result |
|---|---|
| Always send the value (the first design) | Fails the suite. |
| Never send it, as etcd | Brings back that report. |
| End the watch as compacted | A watch at the compact revision must work, and a client that retries from `compact_revision` would loop. |
| **Omit it only for a PUT, in a watch created after the compaction** | Satisfies both. Kubernetes relists in that case, as it does on etcd. |

The simulator and the watch model expect exactly this omission. The history checker cannot see where clientv3 resumes,
so it accepts the omission only at a watch's next revision, and only if a compaction at that revision was requested.

## Bugs in etcd 3.7.4

In the first long run, etcd crashed in 11 of 24 seeds. Both causes need a Txn that deletes a key and then puts it, which
etcd's validation misses when `range_end` is `"\x00"`. The generator now avoids both, and a separate test covers steadykv.

| Requests | Effect |
|---|---|
| That Txn, with `ignore_value` or `ignore_lease` on the Put | Panic in the apply: `index out of range [0] with length 0`. |
| That Txn, a compaction at its revision, then a read of the key | Fatal error `range failed to find revision pair`. |
| `RangeStream` with a sort target, no sort order and a limit | A wrong `count`. The test compares this case with etcd's Range. |

## Kubernetes

- 59 of the suite's 60 functions run, and pass on both servers. The corrupt-object tests need an unexported error, which
  `etcd3.WithCorruptObjErrorHandlingTransformer` produces.
- Running the cases in parallel (a wrong guess) failed: some set global feature gates, and the parallel
  subtests of `RunTestGet` then waited for a slot until their 2 s lease had expired.
- The control plane test sends requests without retries, since client-go would hide a failure. It also requires that
  `etcd_request_errors_total` stays at zero.

The three packages took 138 s and 119 s on 2 CPUs of a loaded machine, without compilation; the second run shared them with two busy loops.

## Rules and limits at 0cbe9992

| Case | steadykv | etcd |
|---|---|---|
| `serializable` Range | Linearizable, so it needs a quorum | Answered locally, possibly stale |
| Revisions after a power loss, a reboot of the only member, or a restore | [Jump](../docs/operations.md#revision-gaps), so that none is reused | Consecutive |
| `lease` in a `keys_only` Range | Present, as in 3.5 and 3.6 | Absent |
| `prev_kv` of an event at exactly the compacted revision | Present, except in a PUT for a watch that was created after the compaction, or if etcd compacted before an import | Absent |
| A Txn that deletes a key and then puts it with `ignore_value` or `ignore_lease` | Puts an empty value, or no lease | Crashes |
| `RangeStream` with a `sort_target` other than the key and no `sort_order` | The result of Range, in one chunk | Sorts each chunk, and can return a wrong `count` |
| Compaction at a revision that deleted a key and put it again | Keeps the key | Loses the value, and crashes when it is read |
| Chunk boundaries of `RangeStream`; grouping of revisions in watch responses | May differ | |
| Progress request while a watch of the stream lags or has ended as compacted | Answered once the remaining watches have caught up | Dropped |
| A watch without a start revision | Is created after a quorum round, like a read | Starts at the member's revision, which may be stale |
| Requested progress on a stream of clientv3 after any cancellation | One response for each watch, because clientv3 could panic otherwise | One response for the stream |
| A watch stream that a member or a stopping proxy ends | `Unavailable`. Before it, clientv3 gets progress for a watch with `progress_notify`, and for one that would otherwise get the write just before its creation | The connection closes |
| A watch of clientv3 from a compacted revision | Is served if the same user had a watch of that range and filters without an event since then, so idle watches outlast restarts and moves | Ends as compacted |
| A lagging watch that a compaction overtakes | Continues while the member has the history, which is 10 to 20 s in a cluster with a proxy | Ends as compacted |
| A call of clientv3 or the JSON gateway whose deadline passes on the server first | `Unavailable` with `request timed out`, because clientv3 would repeat a write after `DeadlineExceeded` | `DeadlineExceeded` |
| clientv3's `Grant` or `Revoke` with an unknown outcome | `request timed out` with the code `Unknown`, so that the client does not repeat it | `Unavailable`; the retry can apply it twice |
| `--max-request-bytes` | Limits the request | Limits the request plus an internal header |
| Text of the error for a message that cannot be decoded | Differs; the code is the same | |
| `Compact` with `physical` | Returns once the history is unreadable; space is reclaimed in the background | Waits for the removal |
| A member that lags or is cut off | [Redirects clientv3](../docs/clients.md); forwards other calls, or lets them wait | Waits or times out |
| A writing Txn whose compares and ranges [read too many keys](../docs/clients.md#overload) | `InvalidArgument` | Blocks all writes meanwhile |
| Congested CPU, or exhausted client memory | Fails calls with `too many requests`, delays large messages, and closes stalled connections; see [overload](../docs/clients.md#overload) | Fails writes with `too many requests` only while applying lags; no bound on responses |
| Text of an error | At most 2,048 bytes | Not limited |
| `Hash`, `HashKV` | Comparable only between steadykv members | |
| `Defragment` | Does nothing; space is reclaimed after each compaction | Rewrites the database file |
| A membership change that would endanger the quorum | `FailedPrecondition` with the reason | `unhealthy cluster` or `not enough started members` |
| A [learner](../docs/replicas.md) | Serves every call, and passes `/readyz` | `rpc not supported for learner` |
| Range under a `CORRUPT` alarm that a client raised | Fails; leases still expire | Served; leases stay |
| `Downgrade` | `Unimplemented` | Served |
| A waiting `Lock` or `Campaign`, or an `Observe`, on a member that stops, or reaches no quorum for 3 s | Ends with `Unavailable`; a waiter's key is deleted if possible | Keeps waiting |
| A `Lock` or `Campaign` that is repeated with the same lease | Writes the key again if it has had to wait, or its revision is compacted, so that a failed call cannot delete it | Writes nothing; a failed call can delete the key that its retry holds |
| Header of a repeated `Campaign`, or of replayed watch events | Can have a later revision, or an earlier one, respectively | |
| A request with two errors, such as an invalid one without permission | Can report the other one | |
| `Unavailable`, `too many requests`, and missing or insufficient credentials in the Lock and Election services | Keep their codes | `Unknown`, like other errors |
| `Campaign` with an unknown lease, whose key exists with another value | Fails | Fails, and deletes that key |
| `Proclaim` that names no lease | The key keeps its lease | The key gets a new lease of 60 s |
| `Campaign` whose key is deleted while it waits | `mutex: session is expired` | Succeeds without the key |
| JSON gateway and HTTP endpoints other than probes, for a client that offers only HTTP/2, on a port that serves gRPC | Status 415; use HTTP/1.1 | Served with TLS |
| JSON gateway over WebSocket, or with `OPTIONS` | Not served | Served |


In these cases steadykv follows 3.7.

| Case | steadykv | etcd 3.5 and 3.6 |
|---|---|---|
| `RangeStream` | Served | `Unimplemented` |
| A Txn with several errors | Reports the first operation's; a missing lease precedes a missing key | A missing key precedes a missing lease; in 3.5, Puts precede Ranges |
| An undefined sort option | `invalid sort option` | 3.5 accepts it or crashes |
| A field with a wrong wire type | Ignored | `Internal` |
| `AuthStatus` | Needs no user | Needs the role `root` |
| `RoleGet` of `root` | Lists one permission for all keys | 3.5 lists none |
| A denied `Snapshot`, `Defragment`, `Hash` or `HashKV` | `PermissionDenied` | `Unknown` in 3.5 |

clientv3 up to 3.5.7, and Debian's etcdctl 3.4, resume a watch *at* a progress revision instead of after it. As on etcd, a reconnection can
therefore repeat an event if they *requested* progress, and can give a watch without a start revision the change just before its creation.
Later versions can get that change too if the watch has received nothing and its member or proxy is killed.
