# Bug 698: a short cut of a member's peer links fails JSON calls (open beside short leases)

- **Found by** a model tester of the second fix of [bug 629](bug-629-name-clients-stay-on-cut-off-member.md), which caused it.
- **Symptom.** A member had clientv3s of a DNS name and 10 JSON puts a second. In a cut of 1.5-3 s, 8 puts got `connection refused`; before that fix they waited and succeeded.
  Two cuts of 4 s between all five members refused 39.
- **Cause.** The member closes its listener for 0.8 s, so that the dialers of the name try its next address. A refusal precedes the client's first byte, so it cannot spare JSON clients.
- **Fix.** A listener that JSON clients use starts no round in the first 5 s without a route (`frontend/name_round_delay.go`).
  It still does at once if a client of a name renews a lease with a TTL under 20 s, or with one that the member has not seen.
- **Cost.** Beside JSON clients, the calls and watches of other clients of a name leave a cut-off member up to about 6 s later.
- **Open** beside such a lease, and for longer cuts. Without a refusal the tester lost 20 of 20 renewed leases, whereas a refused call was not applied, and is safe to repeat.
- **Tests.** `TestShortCutFailsNoJSONCallBesideAClientOfAName` and `TestClientOfANameKeepsAShortLeaseBesideJSONClients`. `TestShortCutFailsNoJSONCallBesideAShortLease` is an expected failure.
