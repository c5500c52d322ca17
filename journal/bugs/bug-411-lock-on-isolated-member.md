# Bug 411: Lock, Campaign and Observe never ended on a cut-off member

- **Found by** the model tester `streams`.
- **Symptom.** The calls hung, and the waiter's key blocked the other contenders.
- **Cause.** They wait on a watch inside the process, and a member without a route holds the watches of clients that would not retry.
- **Fix.** These watches carry a metadata key. After 3 s in which the member can neither serve nor forward, it ends them with `Unavailable` (`api/lock_watches.go`). The waiter's key is deleted once the member reaches a quorum, unless a retry has taken it over.
- **Test.** `server.TestLockCallsEndOnAnIsolatedMember`.
- **Cost.** An outage of the whole cluster for over 3 s also ends waiting calls.
