# Bug 1327: a runbook and an error gave advice that failed (corrected)

- **Found by** a model tester that followed the manual.
- **Symptom.** The runbook of `SteadykvQuotaNearlyFull` pointed to a status without the quota, and an error advised a `member add` that fails.
- **Cause.** The status names a quota only above 100%, and a restored cluster can already list the member.
- **Fix.** The runbook names the metrics. The error and `docs/backup.md` give both cases.
- **Test.** None, because no behaviour changed.

[Bug 1324](bug-1324-instructions-that-failed.md) has the change that it shares with other bugs.
