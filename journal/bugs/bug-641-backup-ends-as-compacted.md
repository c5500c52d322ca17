# Bug 641: a backup ended as compacted when its member imported

- **Found by** a model tester of the core, from a suspicion.
- **Cause.** An import frees the values of open views, and a read of a freed value reports a compaction.
- **Fix.** The backup now ends with `Unavailable` and names the import, so that its client repeats it. It still cannot continue.
- **Test.** `TestBackupThatAnImportEndsCanBeRepeated`.
