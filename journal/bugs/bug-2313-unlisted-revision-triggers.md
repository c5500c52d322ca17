# Bug 2313: open triggers of bugs 104 and 1203 were unlisted, and an error gave incomplete advice (fixed)

- **Found by** a model tester.
- **Symptom.** Bug 104 also showed in cluster version 4 and with `--force-new-cluster`. Bugs 1891 and 1953 showed with the usual bump. The refusal of a large bump said to omit the flag, which lowers the revision after a restore by 0.4.0.
- **Cause.** A partial fix of each had removed its README line or its expected failure.
- **Fix.** Each trigger has both again, and the reboot of [bug 1891](bug-1891-record-of-unrelated-cluster.md) is fixed. The error and the manual say when to restart all clients. The wrong answers themselves stay open under their own numbers.
- **Tests.** `known_issues_revisions_test.go` in `test/backup` and `test/faults`.
