# Bug 1583: a pod whose link to one peer was cut did not stop (fixed; in no release)

- **Found by** a model tester, with Kubernetes' real controllers.
- **Symptom.** It waited, although the others had a quorum without it.
- **Cause.** It asked only its own status, in which that peer was faulty.
- **Fix.** The status of any member that stays suffices too.
- **Test.** `kubernetes.TestChartStopsAPodThatCannotReachAnother`.

[Bug 1580](bug-1580-flaws-in-the-fix-of-1270.md) has the change that it shares with other bugs.
