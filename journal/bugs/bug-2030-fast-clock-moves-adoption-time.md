# Bug 2030: one start with a fast clock moved a peer's formation time to the epoch (fixed)

- **Found by** a model tester, in the fix of [bug 2020](bug-2020-upgrade-keeps-late-adoption-time.md). No release has it.
- **Symptom.** A restored member started once with its clock 60 s ahead, and a peer restarted meanwhile. Later both clusters served, or a drill stopped production, as in [bug 1950](bug-1950-epoch-precedes-formation.md).
- **Cause.** The peer raised the reported time to the epoch, which precedes the formation, and recorded it for good.
- **Fix.** A time more than 1 s before the epoch is ignored. Within that second it still counts as the epoch, because synchronized clocks differ too, and bug 2020 would otherwise return.
- **Limit.** A smaller error than the time between the epoch and the formation, plus 1 s, looks like a correction. That is one of the clock errors of [bug 1990](bug-1990-listings-by-wall-clocks.md).
- **Test.** `formation.TestCorrectAdoptionTime`, whose case "peer before the epoch" had asserted the faulty rule.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted this code and its tests.
