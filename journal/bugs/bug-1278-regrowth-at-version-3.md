# Bug 1278: a returning pod crashed in a loop at cluster version 3

**Found by** a model's review of 0.5.0.

**Symptom.** With `--max-cluster-version=3`, a chart was scaled from 2 to 1 to 2. Each start of the second pod failed to rename `member`.

**Cause.** The pod discarded a removed member's state by renaming that directory, which the flat layout of version 3 lacks.

**Fix.** `storage.MoveStateAside` does it, with the directory's lock. It first moves a flat state into `member` by the existing protocol, so a crash leaves the whole state or none. The operator's files stay.

**Test.** `TestRemovedStateInTheFlatLayoutIsDiscarded` fails without the fix. The reviewer's test with the chart passes.
