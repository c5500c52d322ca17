# Bug 708: a member that kept restarting never caught up after a recovery

A model tester found it in the first fix of bug 694, and it was in no release. Only the process remembered that it had discarded abandoned versions, so each restart discarded again.
The store's durable progress now shows it: `snapshot.TestRestartDoesNotRepeatDiscardOfAbandonedVersions`. [Bug 707](bug-707-discard-after-recovery.md) has the cost.
