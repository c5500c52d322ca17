# Bug 1516: events are late for a second if a member dies beside a slow leader at the target load (open)

- **Found by** a model, in benchmarks. [fleet-disruptions.md](../fleet-disruptions.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** None. It is a speed goal, which needs a benchmark on reserved processors.
