# Bug 2400: one flipped bit stopped a continuous backup

**Found by** a model tester that read the fixes of bugs 1503 and 2321. 0.5.0 begins a new timeline instead.

**Symptom.** One member kept compacted changes for a stopped writer, and one of their values was corrupted on its disk. Every later increment failed with `Unavailable`, through any member.

**Cause.** The peers had freed the value, so none supplied it or called it corrupted. The writer retries after `Unavailable`, and each retry renewed the hold.

**Fix.** If no peer supplies a corrupted value that a compaction has discarded, the member releases the hold and ends the increment with `DataLoss`. The writer then begins a new timeline.

**Cost.** The held changes are in no timeline, even if a second member keeps them but is unreachable at that time.

**Test.** `TestCorruptedHeldValueEndsTheTimeline` in `test/faults`.
