# Bug 1279: replicas behind a limited link never caught up

- **Found by** a model tester of replicas and zones.
- **Symptom.** After an outage of 3 s, or with values of 1 MB, the lag grew without a bound although the link was faster than the writes. Each replica changed its source 40 to 50 times a minute.
- **Cause.** One message of the feed took longer than the 120 ms of silence after which a replica leaves. The next source sent the same entries while the former one still did.
- **Fix.** Bytes of an incomplete message are contact (`Transport.HasPartialReceipt`). Only the replica changed, so its source may run 0.5.0.
  A source that is slower than the others is still left for its lag or its growing backlog, which needs a successful trial of another one.
- **Result.** Single runs on busy processors. With values of 1 MB on 20 Mbit/s, the lag stays below 1 s. Six replicas that share 100 Mbit/s, of which the writes take 60, are current 20 to 30 s after the outage.
- **Tests.** `replica.TestLearnerKeepsASourceWhoseMessageIsStillArriving`, `transport.TestPartialReceiptLastsUntilTheMessageIsComplete` and `faults.TestLearnerCatchesUpBehindALinkWithThriceTheWriteRate`.
