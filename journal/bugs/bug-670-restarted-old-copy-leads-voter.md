# Bug 670: an old copy of a sole voter that had served and restarted led a real voter

- **Found by** a model tester, in the fix of bug 645.
- **Symptom.** The voter took the copy's entries, and exited as diverged.
- **Cause.** The copy knew only one learner, and its own writes had raised its last index above that learner's commit index.
- **Fix.** A promoted learner that also names a voter which the directory lacks proves two changes, and so a commit (`LacksPromotion`).
- **Test.** `TestOnlyCommittedPromotionOutdatesSingleVoter`. The tester's script passes.
