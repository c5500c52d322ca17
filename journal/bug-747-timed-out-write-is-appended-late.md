# Bug 747: a write is first appended long after its timeout (fixed in part)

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

**Tests.** `sim.TestTimedOutWriteIsNotAppliedAfterACut` fails without the fix. `internal/replica/deadlines_test.go` covers the backlog, the repeated copy and the version gate.
The tester's script shows one holder and no late put, in one run each with cuts of 20 and 50 s.

**Still open.**

| Case | Bound |
|---|---|
| The caller's deadline is shorter than the request timeout, or its connection breaks | 7 s from the write's arrival at the member |
| The follower has had no direct probe from the leader for 3.5 s, and uses a relay | The session's 60 s of silence, for each hop |
| Cluster version 1 or 2, whose peers reject the new frame | The same |
| A forwarded membership change, which is a query (by reading) | The same |

`sim.TestTimedOutWriteOfARelayedMemberIsNotAppliedAfterACut` is expected to fail. Relaying the leader's clock would close that case; it was not tried.
