# Bug 1280: a replica that reached only other replicas stayed ready, and failed every write

- **Found by** a model tester of replicas and zones.
- **Symptom.** It passed `/readyz` while its writes and `TimeToLive` calls timed out. Each waiting write appended 450 entries a second. A cut-off zone of eight served for 4 s.
- **Cause.** Any feed counted as contact with the leader, but a replica relays neither samples of the leader's clock nor rare queries.
  Without a sample each deadline has expired, so the leader appended a skipped command, which the replica proposed again at once.
- **Fix.** A feed counts only while the replica has links to the leader, or to a voter that relays for it. The existing rules for a lost quorum or leader then make it unavailable.
  The leader drops a batch whose deadlines are not on its clock, as it does in cluster version 3. The sender repeats it when it gets a sample.
- **Result.** All eight replicas are unavailable after 0.6 s, and none of 16 puts failed (one run).
- **Cost.** Such a replica also stops serving reads, which did work.
- **Tests.** `faults.TestReplicaThatReachesNoVoterWritesOrIsNotReady` and `replica.TestWriteOfAFollowerThatGetsNoClockSampleAppendsNothing`.
