# Bug 1520: an overload or a flood gets less than 0.9 of the capacity (open)

- **Found by** a model, in benchmarks. [overload-capacity.md](../overload-capacity.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** None. It is a speed goal, which needs a benchmark on reserved processors.
