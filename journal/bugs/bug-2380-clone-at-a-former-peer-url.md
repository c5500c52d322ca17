# Bug 2380: a clone exits if it uses a peer URL that its source has left (fixed)

- **Found by** a model tester of the fix of bug 2300. No release had it.
- **Symptom.** The source had moved a member with `member update`. A clone at the former URL served, and exited at its first restart (4 of 4 variants).
- **Cause.** The moved member keeps its ID, so the clone replaces the source by ID. `isHiddenFrom` then held because no running member was at a common URL, although there was no common URL.
- **Fix.** It also requires that the other cluster lists one of the restored cluster's initial peer URLs.
- **Test.** `backup.TestCloneAtFormerPeerURLOfItsSourceRestarts`.
