# Bug 686: a member that waited at its start drained for 30 s

**Found by** a model tester. It was a regression from the fixes of [bug 110](bug-110-foreign-directory.md) and [bug 113](bug-113-sole-voter-disk.md).

**Symptom.** After a move to another peer URL, or an upgrade on a disk with 1 s syncs, a healthy member reported `cpu_starved` and failed `/readyz`.

**Cause.** The replica's clock starts before the directory is confirmed, and its first step took that wait for a pause.

**Fix** (`replica.advanceClock`). The routing policy gets no pause from before the first tick.

**Test.** `replica.TestWaitBeforeFirstStepIsNoPause`. In the tester's two scripts, `/readyz` now passes after 2 s and 1 s.
