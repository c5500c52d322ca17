# Bug 754: a member could import a partly applied entry

**Found by** a model developer, from a model tester's lead, with a unit test only.

**Symptom.** A source failed in the middle of a batch, and served a final round before its process ended. The importer got the batch's first command, and then dropped the intact entry as a duplicate.
It had revision 7 instead of 8.

**Cause.** The source's view had the effects of those commands and the batch's sequence number, but the position of the entry before. Checkpoints and the cleaner tested `Machine.Err`; the source did not.

**Fix.** The source tests it after it opens each view, and refuses.

**Test.** `snapshot.TestSourceRejectsAfterPartlyAppliedEntry`.

**Cost.** None.
