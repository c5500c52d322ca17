# Bug 1631: `--at-revision` refused a revision that it listed as restorable (fixed)

- **Found by** a model tester, by reading.
- **Symptom.** That happened if the last object with the revision was damaged.
- **Cause.** The plan fixed its state as that object's log index.
- **Fix.** A plan for a revision has no fixed index, and links again after damage.
- **Test.** `archive.TestRevisionRemainsRestorableWithoutItsLastObject`.

[Bug 1572](bug-1572-last-state-of-revision.md) has the change that it shares with other bugs.
