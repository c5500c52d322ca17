# Bug 1521: the goals for CPU per write, backups, catch-ups and the latency of the proxy are missed (open)

- **Found by** a model, in benchmarks. [write-cpu.md](../write-cpu.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** None. It is a speed goal, which needs a benchmark on reserved processors.
