# Bug 2714: an absent voter's stale record compacts the history (open, as a part of bug 2690)

- **Found by** a model tester of the fix of [bug 2614](bug-2614-only-the-leaders-record.md), which stays because it prevents reused revisions.
- **Symptom.** Five voters in cluster version 3 returned to snapshots. Four served with 0.5.0, and the fifth stayed down. The next power loss compacted the history once (4 of 4). No write was lost.
- **Cause and test.** Those of bug 2690: the rollback is real, and is handled late.
