# Bug 126: going back to 0.2.0 with a lost value stops the cluster (open)

Found by a model tester (leads).

**Symptom and cause.** Release 0.2.0 quarantines its directory at any failed read of a value, whether it is damaged or a placeholder.

**Why it stays.** That binary cannot change, and any bytes that it accepted would be served as the value. A higher format version while a value is lost would turn the quarantine into a refusal, but must fall again after the repair; there was no time for it. Replace the keys that status names, and compact, before going back.

**Test.** `TestFirstReleaseRefusesDirectoryWithLostValue` in `internal/storage`, expected to fail.
