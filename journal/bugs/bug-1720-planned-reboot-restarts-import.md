# Bug 1720: a planned reboot of the voters restarts an import (open)

- **Found by** a model tester, as a regression of bug 1700's fix. A replica received 42 to 43 MB instead of 12 to 13 MB, in 4 of 4 runs. That fix stays, because bug 1700 gives wrong answers.
- **Likely cause.** The stopping leader hands off, so the recovery's previous term is not the imported one, and `ProvesAncestry` has no proof.
- **Fixes left to try.** Accept a later previous term if the list is complete and no recovery precedes the imported entry. Or let the source confirm that its log has that entry.
- **Test.** `raft.TestRecoveryListProvesAncestryAcrossHandoff` is the expected failure.
