# Bug 1522: under some faults, clients miss their latency goals (open)

- **Found by** a model, in benchmarks. [package-matrix.md](../package-matrix.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** None. It is a speed goal, which needs a benchmark on reserved processors.
