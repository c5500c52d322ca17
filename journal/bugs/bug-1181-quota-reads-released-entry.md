# Bug 1181: the quota read an entry after its buffer could be recycled (fixed)

- **Found by** the long check, as a data race on all three members in `faults.TestCriticalPrefixGetsMostOfTheCapacityThroughAProxy`. No release has the bug.
- **Symptom.** With a limit or under `NOSPACE`, a member could charge another entry's bytes to its rates and its reserve. The state machine had already applied the entry, so no stored value was affected.
- **Cause.** The member parsed the entry after `ApplyNext` had reported its index, from which on the consensus loop may release its buffer.
- **Fix.** `ApplyNext` calls the member's function before it reports the index.
- **Test.** `apply.TestEntryIsInspectedBeforeItsProgressIsReported`.
