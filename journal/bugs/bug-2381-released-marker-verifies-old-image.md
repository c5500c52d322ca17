# Bug 2381: an older image of a single voter's copy counts as verified (fixed)

- **Found by** a model tester of the second fix of [bug 1440](bug-1440-copy-shares-marker.md). No release had it.
- **Symptom.** A single voter's copy started beside its serving original, and replaced it by `member update`. After a return to an image from that run, it served without an acknowledged write (5 of 5 runs; 3 of 3 after growing to three members).
- **Cause.** The copy stopped writing the marker, which kept that run's ID and an early end of the log. Every later image of the run was then at least as long as the marker.
- **Fix.** f7e79613 is undone, because bug 1440 loses no data.
- **Test.** `faults.TestOlderImageOfCopyThatReplacedItsSingleVoterIsStale`.
