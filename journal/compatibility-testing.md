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
