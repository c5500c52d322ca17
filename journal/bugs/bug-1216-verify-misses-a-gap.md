# Bug 1216: `backup verify` passed although increments were missing (fixed)

- **Found by** a model tester.
- **Symptom.** The increments before a full backup were gone, and `verify` reported nothing.
- **Cause.** It had its own idea of what is restorable, which differed from that of a restore.
- **Fix.** It uses `findChains`, and reports each chain that a later increment does not continue.
- **Test.** `archive.TestListPlanAndVerifyAgreeAfterAnyLoss`.

[Bug 1215](bug-1215-backup-chain-unchecked.md) has the change that it shares with other bugs.
