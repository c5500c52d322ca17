# Bug 1581: pods of a StatefulSet that was deleted in the foreground waited for a day (fixed; in no release)

- **Found by** a model tester, with Kubernetes' real controllers.
- **Symptom.** With one pod down, the others did not stop.
- **Cause.** Such a StatefulSet keeps its replica count until its pods are gone, so they considered themselves needed.
- **Fix.** The pod reads the StatefulSet's `deletionTimestamp`.
- **Test.** `kubernetes.TestChartIsDeletedInTheForegroundWhileAPodIsDown`.

[Bug 1580](bug-1580-flaws-in-the-fix-of-1270.md) has the change that it shares with other bugs.
