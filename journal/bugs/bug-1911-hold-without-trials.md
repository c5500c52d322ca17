# Bug 1911: a hold outlasted the return of the quorum

- **Found by** a model tester, in the first version of the [hold](../quorum-loss.md).
- **Symptom.** 400 clients polled one key. After a short loss of the quorum, one member stayed cut off and held them until it rejoined: 366-831 calls failed, and up to 13 leases of 10 s expired.
  With any workload, a split that followed a loss of 4 s cost 161-311 such leases, against 21-69 before the hold.
- **Cause.** Only a trial could end a hold, and the one request was not in the sample. Renewals waited for a third of their TTL at each member.
- **Fix.** The sample also depends on the client, and a hold ends after 3 s without a returned trial. A lease with a TTL under 20 s is held only until the outage has lasted a third of it.
- **Measured.** With the polling clients, 35 and 63 calls failed and no lease expired; 34 failed without holds. The split cost 3 and 13 leases, against 3 and 10.
- **Test.** `TestHoldEndsWithoutTrials`, `TestShortLeaseIsHeldOnlyEarlyInAnOutage`.
- **Cost.** A fleet that makes no calls repeats its trials every 3 s, with a few hundred watch streams on each member. Since [bug 1912](bug-1912-hosts-with-a-client-for-each-member.md), only one with single endpoints does.
- **Left.** The hold still ends 1-3 s after the quorum's return. With a TTL of 5 s, one run lost 1 of 400 leases that way.
