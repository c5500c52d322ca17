# Bug 623: with auth, renewals waited for a large delete, and leases expired

- **Found by** a model tester of the clients. The fix of bug 213 had caused it.
- **Symptom.** During one delete of 2 million keys, 9 of 12 renewed leases of 2 s expired.
- **Cause.** Each renewal first waited for a linearizable read, and so for the applier.
- **Fix.** It waits only until the entries up to the read index are known, and those that can change the auth state are applied (`replica/auth_reads.go`).
- **Test.** `TestAuthReadWaitsOnlyForAuthChanges`. In the tester's script the longest renewal now took 44 ms during a delete of 2.5 s, and no lease expired.
- **Cost.** Each member reads the kinds of the commands in each committed entry. An auth change that is queued behind a large delete still delays renewals.
