# Bug 2322: an export without a checkpoint stopped at a surviving first segment

**Found by** a model tester that read the fix of bug 1504.

**Symptom.** The first segments had values that never changed, and later ones were reused. The export had log index 14 of 1,414, and none of the recent puts.

**Cause.** The end of the log was salvaged only if no state was readable.

**Fix.** If a replay without a checkpoint ends early, the export also salvages the end of the log, and puts those keys into the replayed state. It removes no key, and keeps the leases, users and index of that state.
The tester's export then had 629 keys instead of 12.

**Cost.** Such an export has no history and is no state that the cluster ever had, which a `Missing:` line says. It is unchanged if the end of the log has no unconditional put.

**Test.** `backup.TestExportAddsTheEndOfTheLogToAReplayOfItsFirstSegments`.
