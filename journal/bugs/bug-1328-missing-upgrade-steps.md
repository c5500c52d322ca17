# Bug 1328: the changelog lacked two upgrade steps of 0.5.0 (corrected)

- **Found by** a model tester that followed the manual.
- **Symptom.** `--enable-log-rotation` needed a log file, and `RELEASE` had moved in the table of `status`, both unannounced.
- **Cause.** The changes had no entry.
- **Fix.** The changelog has both.
- **Test.** None, because no behaviour changed.

[Bug 1324](bug-1324-instructions-that-failed.md) has the change that it shares with other bugs.
