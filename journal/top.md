# Naming the source of load, and members with too little memory

## Problem

After a flood, no log, metric or command named its prefix, user or address. A member with 512 MiB beside larger peers was killed by the kernel at each start, without a warning.

## `steadykv top`

| Option | Why not, or why |
|---|---|
| Exact counters by name | Unbounded, and a shared write and a token check for each call. Not built |
| A heavy-hitter sketch | Bounded, but one for each dimension and depth, and no query such as "the users of this prefix". Not built |
| Recording only while `top` runs | Free, but it gives no metrics and cannot see the last seconds. Not built |
| A priority sample of each second, grouped by the query | Chosen. An unsampled call costs one random number and one load. At most 3,072 events are kept, a quiet member is exact, and a rare large call is never missed |

A row includes its longer prefixes, so a flood over many names shows in the prefix that they share. If it invents top-level prefixes, the table shows it as `(others)`, and the user or address names it.
The asked member collects all reports over the peer transport, past the queues of clients. A replica lets the leader do that.

The figures are from three members on a busy machine, beside 3% of the reference load, in one run each. `top` was called every 3 s, and answered within 90 ms.

| Flood of `steadykv-bench flood` | First row, directly | Through a proxy |
|---|---|---|
| Large puts, lists, small puts, transactions | `/flood/` with 78-100% | `/flood/` with 60-100% |
| Grants | No key, with 90-98%; that row is now named by method | `(LeaseGrant)` with 51-86% |
| Transactions, 2,000 connections, 1,000 top-level prefixes | `(others)` with 77-98% | Not run |

The share of the members' CPU profiles for the sample and the logs includes a clock reading that calls had before:

| Version | 15,000 puts/s | 100,000 puts/s |
|---|---|---|
| 1,024 events a second; the address was formatted and parsed again | 0.8% | 1.3% |
| 512 events, a slower decay of the threshold, and no formatting | 0.5% | 0.6% |

Over half of the first version's sampling was the address. The other changes were not measured by themselves.

Open: a proxy's own refusals are not counted, a call that is shed unread has no prefix, a stream with one request counts when it ends, and a watch response counts for its first key.
The cost of the proxy's address header was not measured.

## Logs and spans

A request is described from its encoding and a list of allowed fields, so a new field is never logged by default. Each kind of line has its own rate, so a flood of failed commands hides no successful one.
etcd's `--warning-apply-duration` times its applier. Here writes are applied in batches, so it times a request from its turn in the gate to its response.
A span is made when its call ends, and has no children. The OpenTelemetry library adds 2 MB to the executable.

## Too little memory

The resident set alone cannot decide: a healthy member with 256 MiB reached 86% of that under large writes, and all members of equal size would stop together. The index alone would stop members that still fit.
So a member needs both. At first the resident set alone decided while it loaded. That stopped all three full members after an upgrade from 0.4.0,
at 128 MiB with default settings, and at 256 MiB with `GOGC=off GOMEMLIMIT=160MiB`. Both now start, with peaks of 120 and 239 MiB.

It stays up instead of exiting, because a supervisor would repeat the load for ever and status could not show the cause. With 3.5 million small keys and a real cgroup of 512 MiB,
it stopped at 435-436 MiB in three of three starts, then held under 190 MiB, and caught up once the limit was gone. With the guard off, the kernel kills the test's member.

Open: a member can still be killed if its clients fill their budgets before the index is that large. With cgroup v2, a container cannot see its parent's limit.
