# Bug 1303: one dropped download failed a restore, and counted as damage (fixed)

- **Found by** a model tester.
- **Symptom.** `extract` failed and `verify` called intact data damaged. A stalled response hung both.
- **Cause.** A download had no deadline and did not resume, and every read error counted as damage.
- **Fix.** `s3Download` resumes with a range, and ends a response that stalls for 20 s. Only a corrupt or absent object is damage.
- **Test.** `archive.TestS3DownloadResumesAfterClosedOrStalledResponse` and `TestUnreachableStoreIsNotDamage`.

[Bug 1215](bug-1215-backup-chain-unchecked.md) has the change that it shares with other bugs.
