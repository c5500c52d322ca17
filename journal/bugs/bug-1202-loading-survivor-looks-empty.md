# Bug 1202: the backup of a survivor took a loading member for an empty one (fixed)

- **Found by** a model tester.
- **Symptom.** `snapshot save --without-quorum` did not report that a loading survivor had later writes.
- **Cause.** The command ranked members by their state in memory, which a loading member does not have yet.
- **Fix.** A running member without a quorum gives no backup. `snapshot export` reads the disk, uncommitted entries included.
- **Test.** `backup.TestExportOfRemainingMemberRestoresWithAMajority` checks the procedure that remains.

[Bug 1244](bug-1244-outdated-auth-state.md) has the change that it shares with other bugs.
