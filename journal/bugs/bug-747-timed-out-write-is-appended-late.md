# Bug 747: a write is first appended long after its timeout (fixed, except for direct clients that cancel or are delayed)

**Found by** a model tester, on real processes. 04687cf and etcd have it too.

**Symptom.** A follower's peer links were cut for 20 or 50 s. It answered `request timed out` after 7 s, and the leader appended the writes when the cut healed.
Late puts overwrote acknowledged ones. A late `Mutex.Unlock` deleted the key with which its session had locked again, so the lock had two holders in 4 of 4 runs.

**Cause.** The member gave the batch up, but its frame stayed in the transport session, which survives 60 s of silence. The leader appended a batch of any age, also from its own backlog.

**Fix.** From cluster version 3, a proposal frame carries the batch's timeout on the leader's monotonic clock. The follower converts it with the send time in the leader's newest probe.
The leader checks it when it would append the batch, and checks its own batches too. The deadline is not in the log, and deduplication does not depend on it.
One that is too early acts as a lost frame: the member repeats the batch with a new deadline, and the leader accepts that copy.
A probe older than 3.5 s yields no deadline, so clocks that have diverged cannot fail a write.

**Rejected by reasoning, not built.**

- The age of the header's `AppliedIndex` needs no new format, but says nothing in an idle cluster and would refuse the writes of a member that lags.
- A reset of the session at the timeout also drops other messages on a slow link, and misses frames at a relay or in the leader's backlog.

**Cost.** A new frame kind, with 16 bytes for each forwarded batch. The deadline is early by the probe's one-way delay. A write that arrives within that margin
could have succeeded only if its commit travelled back faster than the probe did.

**Tests.** `sim.TestTimedOutWriteIsNotAppliedAfterACut` fails without the fix. `internal/node/replica/deadlines_test.go` covers the backlog, the repeated copy and the version gate.
The tester's script shows one holder and no late put, in one run each with cuts of 20 and 50 s.

## Relayed members and membership changes

Both had no deadline. A model developer showed them on real processes, with a follower's outgoing peer traffic cut for 20 s:

| Case | Late before | Late after |
|---|---|---|
| A put on a follower that reaches the leader through a relay | 1 of 1 runs | 0 of 1 |
| A timed-out `member update` undoes a later acknowledged one, with and without a relay | 4 of 4 | 0 of 4 |

A first try with `member add --learner` showed nothing, because that call waits for a read index before it sends the change.

**Causes.** Probes are not relayed, so the follower had no sample of the leader's clock. A change is a query, and the leader tried it for 7 s from its arrival.

**Fixes,** from cluster version 3:

- Each member sends its clock to the peers that it reaches through a relay. The sample is an answer to no query, which earlier builds ignore.
  They would log a new frame kind as malformed, and take a relayed probe for a working direct link.
- A change carries its deadline in two more of the fields that hold its scope. The leader checks it before each attempt to append, also for its own changes.
  A later copy replaces a deadline that was too early.

In both mixes of a relayed leader and follower with and without these fixes, 336 of 336 updates succeeded and no frame was logged as malformed.

**Cost.** One small datagram every 100 ms in each direction of a relayed link, and 16 bytes for each change.
At the first interval of 10 ms, a model tester measured 28% fewer puts on links of 150 kB/s.

**Tests.** `sim.TestTimedOutWriteOfARelayedMemberIsNotAppliedAfterACut`, and `relayed_clock_test.go` and `change_deadlines_test.go` in `internal/node/replica`.

## The deadline of the caller

Release 0.5.0 closes the cases below from cluster version 4; see [abandoned writes](../abandoned-writes.md). This is what remained in 0.4.0:

| Case | Bound |
|---|---|
| The caller's deadline is shorter than the request timeout, or its connection breaks | 7 s from the write's proposal |
| Cluster version 1 or 2, whose peers know no deadlines | The session's 60 s of silence, for each hop |
| A follower still has a leader, but for 3.5 s no datagram with its clock (by reading) | The same |

`faults.TestWriteIsNotAppliedAfterTheDeadlineOfItsCaller` showed the first case in 20 of 20 runs.

**Attempt.** `Member.Propose` passed the time until its context's deadline, and a batch expired at the latest deadline of its callers.
These are the puts with a 300 ms deadline that were applied after a cut of 0.8 s, out of 60 in three cuts:

| Cut | Without the attempt | With it |
|---|---|---|
| From the follower to its peers | 60 | 0 |
| The same, beside puts with a 10 s deadline, which share batches | 60 | 14 |
| From the client to the follower | 40 | 40 |

It was not kept. It gives callers no bound, and it frees the send window while the abandoned batches still fill the link, which was not tested under overload.
One batch for each deadline would fix the second row. No deadline alone can fix the third: `grpc-timeout` is a duration, so a request that
TCP delivers late looks like a new one. A cancellation or a broken connection has no time that the leader could know in advance.

## Two attempts for direct clients

A model built both, and ran each once on three processes of a busy machine. The client used a follower and a timeout of 1 s. Neither is committed; each is about 20 lines in `grpcserver/arrival.go`.

- **Age.** A request that follows the response to a PING was sent after that PING. The time since the latest answered one became the request's `maxWait`, as after a [pause](bug-1210-pause-extends-a-deadline.md), and a request after 20 ms started another PING.
- **Hold.** Each write waited for 50 ms, and then for a PING that was answered within 25 ms. Each transmission to the leader had a deadline of 25 ms. So a canceled write expires before a later one may be appended.

| | Unchanged | Age | Hold |
|---|---|---|---|
| A put that is canceled during a cut | Overtakes | Overtakes | Does not |
| A put of clientv3 that is canceled at a failed proxy ([bug 1562](bug-1562-proxy-beside-members.md)) | Overtakes | Overtakes | Never enters the log |
| Median of consecutive puts, ms | 2.9 | 1.9 | 54 |
| Median of puts 0.6 s apart, ms | 3.7 | 29 | 55 |
| Puts of 300 KB by grpc-go, 0.6 s apart, that fail | 0 of 6 | 5 of 6 | 0 of 6 |
| Puts that fail with 30 ms of delay towards the follower | 0 of 5 | 0 of 5 | 5 of 5 |

The first fails writes in plain use, and leaves the bug. The second closes it, but one slow link stops all writes of a healthy member, and a sequential writer is 18 times slower.
A longer hold admits slower links only up to 100 ms, beyond which every write misses the promised latency. Neither was kept.

## Why no fix is left

Let a write reach the leader at the age A, which counts from the last moment at which its caller was known to wait. The caller may have canceled it just after that moment, and written through another member, with a request that names no client.
The leader has seen the same in a run in which the caller still waits and the second write is another client's. It did not know of the first write when the second arrived. So one of three rules must hold:

| Rule | Result |
|---|---|
| Every write is held for the largest age that is accepted | The second attempt |
| Every write waits until all members, proxies and their clients have confirmed that none of theirs is canceled | One slow member or client delays all writes, which the product exists to prevent |
| A write is refused if another one was appended within its age | At 15,000 writes/s, no follower's write is ever appended. Limited to the same key, it orders no other writes, and misses the lock: the second `Lock` only reads the key that the canceled `Unlock` then deletes |

Only an identity in the client's requests separates the two runs. The proxy and the Go package add one.

**Review.** Another model found that this proof holds for cancellations. It does not exclude two ways to narrow the bug, which are **left to try**:

- Apply the third rule only to writes of one source address or user.
- Send periodic PINGs, which bound the age of a delayed write. The first attempt sent one only after a request.
