# Bug 2630: an export and a forced cluster took an obsolete quarantine

- **Found by** a model tester of the fix of [bug 2562](bug-2562-quarantine-of-replaced-cluster.md), which caused it. No release has it.
- **Symptom.** A member repaired its `identity`, and later lost its quorum during a catch-up. `snapshot export` and `--force-new-cluster` succeeded with the state from before the repair, without 100 acknowledged writes.
- **Cause.** Every reader takes a quarantine for the state of a member under repair. The kept one outlasted its repair.
- **Fix** (`archiveQuarantine`). The end of the repair renames it to `before-repair-N`, which nothing reads unless an operator names it.
- **Test.** `storage.TestQuarantineWithTheIdentityIsKeptAfterTheRepair`, and the case `identity` of `faults.TestCorruptMemberIsRepairedFromPeers`.
