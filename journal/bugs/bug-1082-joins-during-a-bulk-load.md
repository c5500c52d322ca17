# Bug 1082: replicas that join during a bulk load take minutes (open)

- **Found by** a model, once, on separate machines with CPU steal. 39 replicas joined while a million keys were loaded, and 24 had to import 110 MB. The last served after 140 s.
- **Evidence.** One import ran at 4.2-4.6 MB/s while the cluster was idle. The waiting replicas tried another source only every 10 s.
- **Probable cause,** from the code alone. A source copies its state to one replica at a time, and pauses for up to 100 ms after each response of 1 MiB while it lacks processors (`snapshot/learner_pacer.go`).
  At the measured rate, 24 imports of 110 MB from four followers take 150 s. Those bounds protect the voters, so a change needs a measurement with a starved fleet.
  The import's pacer [has stayed low](../fleet-separate-machines.md#what-the-machines-revealed) on this network before.
- **Left to try.** Several streams of a source could share one pacer, which keeps the bound on its processor. That helps only where the link or the receiver is the limit. No fix was tried.
- **Test.** `snapshot.TestIdleSourceSendsItsStateToASecondReplica`, an expected failure, shows that an idle source serves one replica at a time. No test has the starved fleet.
