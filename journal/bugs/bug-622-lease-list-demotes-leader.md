# Bug 622: concurrent `LeaseLeases` calls made the leader hand off

- **Found by** a model tester of the core. The fix of bug 506 had caused it.
- **Symptom.** With 40,000 leases and 32 callers, on a busy machine, each leader handed off as `cpu_starved` within 5 s.
- **Cause.** To sort by expiry, each call queried the leader once for every lease, and nothing limited the concurrent calls.
- **Fix.** A member runs one listing at a time. All callers that arrived before it began share its result (`member/lease_order.go`).
- **Test.** `TestConcurrentLeaseListingsShareCurrentResults`.
- **Cost.** A call may wait for one earlier listing. The member keeps the IDs of the last one.
