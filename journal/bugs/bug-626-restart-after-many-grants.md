# Bug 626: a restart after 10,000 grants to one role took 30 s

- **Found by** a model tester of the core, from a suspicion.
- **Cause.** Each grant rebuilt the role's intervals and hashed it twice, also during a replay.
- **Fix.** The intervals are built at the first check, and a role keeps its hash. The restart took 2.9 s instead of 30.3 s, in one run each.
- **Test.** `TestGrantDoesNotAllocateForEachPermission`.
- **Left.** Each grant still copies and hashes its role once, as in etcd.
