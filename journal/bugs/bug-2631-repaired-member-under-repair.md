# Bug 2631: a repaired member counted as under repair for ever

- **Found by** the model tester of [bug 2630](bug-2630-obsolete-quarantine.md). No release has it.
- **Symptom.** After a repair of its `identity`, each restart of the member fired `SteadykvCorruptionDetected`. As the only member it exited, and advised a restore of the obsolete quarantine.
- **Cause, fix and test.** Those of bug 2630.
