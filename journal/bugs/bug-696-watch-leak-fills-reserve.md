# Bug 696: after a peer's restart, one client's watch leak canceled the new watches of all others

- **Found by** a model tester of the fix of [bug 640](bug-640-moved-watches-exceed-budget.md). No release has it.
- **Symptom.** A stream that leaked watches with a start revision grew from 4,994 to 11,650 watches when another member restarted.
  Other clients' new watches, and later their locks, failed with `too many requests`.
- **Cause.** Watches in the reserve also counted against the ordinary budget, and so took its last quarter, which is for streams with few watches.
- **Fix.** The reserve has its own counter, and takes only watches that the ordinary budget rejects (`watch/reserve.go`).
- **Limit.** A leaking stream can still take three quarters of an open reserve, which leaves less for moved watches.
- **Test.** `TestLeakIntoTheReserveLeavesMemoryForOthers` fails without the fix.
