# Bug 2632: status did not name an archived quarantine that filled the disk

- **Found by** a model tester of the fix of [bug 2562](bug-2562-quarantine-of-replaced-cluster.md). No release has it.
- **Symptom.** A second repair lacked the space for a third copy. Status advised moving the recent data, and not `before-repair-1`.
- **Change.** That advice names `before-repair-N` too, as does the step that deletes `before-force-TIME`. The disk use is the cost of bug 2562's fix. No test checks the text.
