# Bug 1120: a full backup under a wrong clock expired the base of the retention period (fixed)

- **Found by** a model that read the fix of bug 947, and reproduced it with object names. No release has the bug.
- **Symptom.** No full backup lay within `--keep`, as is usual if that is below `--full-every`. After a full backup with a time in 1970, the earlier states of that period could not be restored.
- **Cause.** Retention took the last full backup before the period for its base, and deleted the true base.
- **Fix.** A full backup with an earlier time than its predecessor is no base. It expires with the next base, or with its timeline.
- **Test.** `archive.TestFullBackupWithWrongTimeDoesNotExpireBaseOfRetentionPeriod` fails without the fix.
