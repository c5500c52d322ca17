# Bug 1710: a repeated restore adopts the serving report of a refused one (open)

- **Found by** a model tester, as a regression of bug 1671's fix. That fix stays, because bug 1671 loses data and this one only refuses.
- **Symptom.** Production stops, and a refused restore is repeated while one of its members still passes on its report, for up to 6 s. The new members write `conflict` and exit.
- **Cause.** A report names only the backup and the member, which both restores share.
- **Fix left to try.** Pass on the report's age, and ignore one that predates the directory. Until then, stop all restored members before a second restore.
- **Test.** `backup.TestRepeatedRestoreAdoptsNoEarlierServingReport` allows the failure.
