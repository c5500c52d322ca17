# Bug 1670: a forced member waited for itself at its former peer URL (fixed)

- **Found by** a model tester, as a regression of bug 1591's fix. With a new peer URL and a listener on `0.0.0.0`, `--force-new-cluster` never served. No release has it.
- **Cause.** It asks every former peer URL, and took its own response for that of a second forced member.
- **Fix.** It ignores an unformed response with its own nonce.
- **Test.** `backup.TestForcedMemberDoesNotWaitForItselfAtItsFormerURL`.
