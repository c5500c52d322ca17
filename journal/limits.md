# Limits, usage by prefix, and the reserve under `NOSPACE`

**Problem.** A model operator confined a user to one prefix, and that user filled the quota. All 87 writes of a leader election then failed, and nothing named the
prefix. A flood of lease grants did the same. All figures below are from a busy 32-core machine, in single runs unless stated.

## Who decides

| Rule | Decided by | Why |
|---|---|---|
| Keys, leases, and which writes `NOSPACE` permits | The applier, and before it the proposer | The state is equal on all members, and the counted tree gives a prefix's keys in logarithmic time. These limits are exact. |
| Bytes | The proposer | Members compress the values of an etcd snapshot themselves, so stored lengths may differ, and old checkpoints lack the uncompressed ones. An applier that used either could diverge. |
| Rates, and shares of the reserve | The proposer | They need a clock, and a write that the applier refuses has already taken log space. |

Because no result depends on the bytes, a member counts a new prefix in the background (`mvcc.PrefixCounter`). Writes that grow it wait at most 100 ms, and then see a lower bound.
A refusal of the applier follows the compares, because a replay consumes their recorded results in order.

**A rate is that of the cluster.** Dividing it by the members would give a client with one endpoint a fifth. Each member instead charges its bucket for the others' writes as it applies
them. A limit of 100 writes/s on three members passed 401 in 4 s, of 17,000. Reads are not in the log, so their rate is per member.

**Keys have no owner**, and one per version would cost every put, so bytes and keys are limited only by prefix. A lease records its user only while that user has a limit of leases.

**Priority is a weight**, not a bypass, so that a critical flood starves nobody. Two floods of 100 KB puts shared a cluster 9,938 to 9,928, and 2,264 to 17,825 once the second was critical.
A flood through a proxy queues there, and only root may list the limits. So a member marks the response to a critical write with the length of its prefix, and the proxy remembers that for the caller's token.
A caller without permission gains nothing, and a change applies after one write. The first write of each token has the normal weight.

## The reserve

Its size is 1/24 of the lowest quota. Usage is measured from the alarm, because writes in flight took an 8 MiB quota to 18 MiB. Ordinary writes end at twice the size, critical ones at three times.

- **A fixed reserve ends**, as each write adds history. The design of 08415465 and 98ebd10d compacted all but the last 10 s once history took half of it, so a 2 MiB reserve allowed 52 KB/s for ever.
  It lost because it destroyed history that nobody had asked to discard, which etcd and 0.4.0 keep, and which an operator may need to undo a runaway client's writes.
  Now only other compactions refill the reserve: a client's, `--auto-compaction`, and that of 0.4.0 from 80% of a quota, which leaves five minutes.
- **Heavy flows end first.** After half of the size (critical: all of it), a flow passes only if its share of the remaining room would last 160 s at its demand, which includes refused writes.
  Counting only accepted writes would make a refused flood light again in each window. A flood thus stops at once, and a moderate flow leaves at least 80 s of its own rate to lighter ones.
- **Kubernetes writes `compact_rev_key` before it compacts.** That put may create the key, and uses the critical tier, so it passes after the ordinary one has ended.
- **Updates are not enough** for `concurrency`: a candidate needs a lease and a new key. Leases of up to 60 s and keys that end in their lease's ID pass too. No compaction frees them, so they have a bound of their own.
- **The first ledger failed.** It let any flow within its share drain the bucket to one floor. A flood that began a window alone took the whole rate, the election added to that, and at the floor
  19 of 442 renewals failed. A unit test of five minutes had missed the drift. Now the floor rises with the flow's load.

The removed design was run on five members with 15,000 keys of heartbeats at about 7,000 offered writes/s for 90 s, and failed none of 441 renewals. That run was not repeated, nor was the next.
With kube-apiserver and a quota of 50 MB, a Lease changed its holder under the alarm, and
a limit's refusal reached `kubectl` with its text.

**Weak points.** Without auth, grants have no prefix, so a flood of them competes with a new session. Leases that are kept alive can use up the room for new ones; updates continue.
An election under the same prefix as a flood is refused with it. A flood in bursts over 4 s apart takes 1/40 of the remaining room with each.
An election whose key does not exist yet needs a critical prefix. A restart measures the growth anew, so only the bound on the files is absolute.

## Cost

| Applying 32 puts | Time |
|---|---|
| Before; five runs | 19.6-27.1 µs |
| No limit; alternating with those | 19.3-27.9 µs |
| 100 limits, none matching; three runs beside 25.6-26.4 µs without any | 28.6-35.9 µs |
| One of them matching, with `--max-keys` | 38.0-41.4 µs |

`steadykv usage` scans the index, which costs writes nothing when nobody asks. Ten million keys took 2.9 and 3.2 s on a member, and 1.6 s in `BenchmarkMeasurePrefixes`, where over half is cache misses.
A sequential writer had a p99 of 8 and 16 ms meanwhile, and 16 ms without a scan. The background survey first used two components, and named a 525-byte prefix while
one with a subprefix for each key held 60 MB. It now falls back to the first component.
