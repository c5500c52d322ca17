# Bug 1504: a directory without its checkpoint cannot be exported (open)

**Found by** a model, and first recorded in [the safety review](../safety-review.md).

**Symptom.** The checkpoint is missing, and the log's first segments were reused. `snapshot export --allow-incomplete` fails with `it holds no readable state`, although the other segments have the latest writes.

**Cause.** The export replays the log onto a state, and the result of an entry depends on that state.

**Fix.** None was tried. An export could salvage the unconditional puts, and report them as possibly outdated.

**Test.** `backup.TestExportSalvagesTheLogOfADirectoryWithoutItsCheckpoint`, an expected failure.
