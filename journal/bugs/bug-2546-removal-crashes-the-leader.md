# Bug 2546: the removal of a lagging member could crash the leader (fixed)

- **Found by** a model, with simulator seed 1799720002525 at 9b3620e6. It was not tried on real processes. 002c001f caused it, so no release has it.
- **Symptom.** The leader panicked at a nil entry, in the step that committed a removal.
- **Cause.** `sendLastEntries` queued a slice of the log's array. `TakeOutput` then trimmed the log, which clears and moves elements of that array.
- **Fix.** The message gets a copy of the slice, as a handoff's tail does. The other messages with entries are built after the trim. The entries' data is released only after the messages are sent.
- **Test.** `raft.TestLastEntriesOfARemovedMemberOutlastATrim` fails without the fix. The seed passes.
