# Bug 121: a compaction broke calls that name no revision

- **Found by** the model tester `storage`.
- **Symptom.** A current read of values on disk failed as compacted. A delete with `prev_kv` committed, but failed without the values.
- **Cause.** A read pinned history only for resident values that it had not copied, and the result of a write pinned nothing.
- **Fix.** Any value that is left to be fetched takes a pin. A `Result` holds it until its response is built.
- **Tests.** `mvcc.TestCompactionKeepsTheValuesOfARunningRead` and `TestCompactionKeepsThePreviousValuesOfAResult`.
- **Cost.** A result delays trimming for up to 10 s (bug 673). The simulator runs without the pins of results.
