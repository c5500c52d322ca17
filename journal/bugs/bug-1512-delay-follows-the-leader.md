# Bug 1512: a delay that moves to each new leader stalls writes for about 0.3 s (open)

- **Found by** a model, in benchmarks. [stock-matrix.md](../stock-matrix.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** An expected failure names it.
