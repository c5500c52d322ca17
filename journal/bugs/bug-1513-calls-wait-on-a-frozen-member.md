# Bug 1513: a stock client's calls to a frozen member wait until they time out (open)

- **Found by** a model, in benchmarks. [stock-matrix.md](../stock-matrix.md) has the runs, the cause as far as it is known, and the attempts.
- **Test.** An expected failure names it.
