# Bug 880: denied reads used the read rate of a prefix

- **Found by:** a model tester, before the release.
- **Symptom:** A user without permission for a prefix repeated a read of it. All 40 reads of the prefix's own user then exceeded its limit of 50 reads/s.
- **Cause:** A read was charged before its permission check. Naming a critical prefix gave a denied call that priority in the same way.
- **Fix:** A call has a prefix's rate and priority only if its user may access its first key.
- **Test:** `quota.TestDeniedReadsDoNotCountAgainstPrefixRate`.
