# Bug 1322: a compare on a critical key gave any Txn that priority (fixed)

- **Found by** a model reviewer, by reading.
- **Cause.** Members and proxies took the priority from a request's first key, and a read permission sufficed. A first put, or the start of a range, was as good a decoy as a compare.
- **Fix.** `fairness.Classify` computes the common prefix of all keys and ranges that a request may write, or of all those of a read. Members and proxies look up the priority of that prefix.
  The key of a write's class, which selects its share and its line in `top`, is now the first written one, and needs the write permission.
  A lookup for each key was rejected: a proxy learns priorities as one prefix for each response, and would need a second rule.
- **Cost.** A Txn that writes under two separate critical prefixes has the normal priority in an overload. It keeps the critical reserve under `NOSPACE`.
- **Test.** `fairness.TestCommonPrefixCoversAllWrittenKeys`.
