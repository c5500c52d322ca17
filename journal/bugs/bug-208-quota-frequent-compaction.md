# Bug 208: frequent compactions switch the quota off

**Found by** the model tester `stress`.

**Symptom.** With a compaction by one revision every millisecond, `NOSPACE` never came, and all members exceeded their memory.

**Cause.** History did not count while a trim was pending, because the trim might free it. Another was always pending.

**Fix.** Beyond the quota, only the trim that is pending then excuses the history (`member/quota_trim.go`). An alarm starts that anew, so a
disarm may still follow its compaction at once.

**Cost.** None measured.

**Test.** `TestPendingTrimsExcuseHistoryOnlyOnce`. The reproduction held in one run of 89 s, which repeats its attempt.
