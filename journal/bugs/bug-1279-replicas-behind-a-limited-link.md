# Bug 1279: replicas behind a limited link never caught up

- **Found by** a model tester of replicas and zones.
- **Symptom.** After an outage of 3 s, or with values of 1 MB, the lag grew without a bound although the link was faster than the writes. Each replica changed its source 40 to 50 times a minute.
- **Cause.** One message of the feed took longer than the 120 ms of silence after which a replica leaves. The next source sent the same entries while the former one still did.
- **Fix.** Bytes of an incomplete message are contact (`Transport.HasPartialReceipt`). Only the replica changed, so its source may run 0.5.0.
  A source that is slower than the others is still left for its lag or its growing backlog, which needs a successful trial of another one.
- **That was not enough.** Six replicas on a shared link recovered in one of three runs, and 16 did not. Lost packets still caused silence, queued announcements looked like lag, and each change repeated a window.
  A lagging replica is also no ready source, so whole groups moved to the voters, and needed more copies than the link could carry.
- **Backoff** (`raft/feed_backoff.go`). After three changes and 1 s without catching up, a replica keeps a source with which its backlog does not grow over 2 s. Otherwise it returns to the planned one, even if that lags.
  It leaves the planned one after 10 s of growth, or 4 s of silence. Without the condition of 1 s, a pause of all replicas raised the voters' simulated p99 from 113 to 432 ms (one seed).
- **Result.** Ten seconds after the outage, all were current in 2 of 2 runs with six replicas on 100 Mbit/s, and in one with 16 on 400 Mbit/s. So was one replica on 2 and on 20 Mbit/s. With values of 1 MB on 20 Mbit/s, its lag stayed below 1 s.
- **Cost.** A replica that backs off can stay on a slow planned source for 10 s. It is lagging, and so unavailable, by then.
- **Tests.** `sim.TestLearnerBehindALimitedLinkCatchesUpAfterAPause`, `replica.TestLearnerKeepsASourceWhoseMessageIsStillArriving`, `transport.TestPartialReceiptLastsUntilTheMessageIsComplete` and `faults.TestLearnerCatchesUpBehindALinkWithThriceTheWriteRate`.
