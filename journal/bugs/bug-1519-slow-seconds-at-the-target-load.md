# Bug 1519: a few seconds in 30 minutes have a write p99 over 100 ms at the target load (open)

- **Found by** a model, in benchmarks. [collection-stalls.md](../collection-stalls.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** None. It is a speed goal, which needs a benchmark on reserved processors.
