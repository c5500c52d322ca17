# Bug 747: a write is first appended long after its timeout (fixed)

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

**Left to try** for a direct client's delayed write. The argument above excludes only a deadline that counts from the arrival. A member could send periodic HTTP/2 PINGs:
a request that precedes the acknowledgement of one, and follows that of the previous one, was sent after the previous one. That bounds its age, so the member could refuse an old one. It costs traffic on idle connections, and does not cover a cancellation within that bound.
