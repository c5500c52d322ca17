# Bug 945: `--force-new-cluster` preferred a former leader's uncommitted entries (fixed)

- **Found by** a model that read `formation/forced.go`, and then reproduced it with five members.
- **Symptom.** One survivor is a former leader with uncommitted entries. The other has a shorter log, with acknowledged writes of a later term.
  If the second was forced, it waited and told the operator to force the first. If the first was forced, it served without those writes.
- **Cause.** The check compared only indexes, because a member's description had no term.
- **Fix.** The description has the term and index that `steadykv status` shows. A survivor on release 0.4.0 is still compared by its index.
- **Test.** Both cases of `backup.TestForcedMemberComparesLogsByTermBeforeIndex` fail without the fix.
