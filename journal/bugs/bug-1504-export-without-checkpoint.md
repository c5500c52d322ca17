# Bug 1504: a directory without its checkpoint could not be exported

**Found by** a model, and first recorded in [the safety review](../safety-review.md).

**Symptom.** The checkpoint was missing, and the log's first segments were reused. `snapshot export --allow-incomplete` failed with `it holds no readable state`, although the other segments had the latest writes.

**Cause.** The export replays the log onto a state, and the result of an entry depends on that state.

**Fix.** If no state is readable, the export salvages the end of the log. It keeps each key whose last write there is a put without a compare or a lease, skips duplicate batches and overwritten entries,
and removes every key that another write may have changed. Its `Missing:` lines say so, and its index is 0, so that any other export ranks higher.

**Limit.** Two lost checkpoints can give one remaining log and opposite results of a compare, so no export can know the result. Guessing the success branch would present rejected writes as data.
Kubernetes makes nearly all writes with a compare, so it needs a backup or another member.

**Test.** `backup.TestExportSalvagesTheLogOfADirectoryWithoutItsCheckpoint`. Its first version had only writes with compares, and demanded keys that the log cannot prove.
