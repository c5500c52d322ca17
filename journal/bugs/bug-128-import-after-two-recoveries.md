# Bug 128: an import destroyed given-up writes

- **Found by:** a model reviewer, in `restart-review.md`.
- **Symptom:** A member that missed two recoveries imported over the only copy of the lost writes.
- **Cause:** The configuration recorded only the latest recovery.
- **Fix:** In cluster version 3 it keeps 64 earlier ones. For a longest log that reaches nobody, status now names the export, which loses nothing, before stopping.
- **Test:** `raft.TestMemberWithLostWritesStopsAfterSecondRecovery`.
- **Cost and limits:** A longer configuration format.
