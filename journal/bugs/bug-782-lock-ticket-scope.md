# Bug 782: a lock ticket permitted more than one wait (partly open)

**Found by** a model tester who checked the tickets of bug 610.

**Symptom.** After a restore with a bump of 0, a kept ticket deleted a new key with the same name and revision. And each repeated wait writes the key again, unchanged. Both need the user's current permissions.

**Cause.** The signature had no cluster ID, and members keep no record of a ticket.

**Fix.** The signature covers the cluster ID. The rewrite stays open, and no fix was built: a proxy repeats a wait whose response was lost, and that wait must void the claim of any other call (bug 106).

**Test.** `auth.TestRestoredClusterRefusesLockTicket`. `auth.TestLockTicketRewritesItsKeyAtMostOnce` is an expected failure.

**Cost.** None.
