# Bug 1557: members of two releases applied different revision jumps (fixed; in no release)

- **Found by** a model tester.
- **Symptom.** On directories that 0.5.0 had restored, the members then disagreed about the revision.
- **Cause.** The fix of bug 1203 applied its rule to a jump that 0.5.0 had requested.
- **Fix.** Only a jump that this release has requested uses the term.
- **Test.** `backup.TestRestoreByTheLatestReleaseKeepsItsJumpInClusterVersion3`.

[Bug 1553](bug-1553-flaws-in-the-fix-of-1203.md) has the change that it shares with other bugs.
