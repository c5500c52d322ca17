# Bug 506: unlisted differences from etcd

Found by the model testers `streams`, `proxy`, `record` and `known`, who compared responses with etcd's.

| Difference | Fix | Test |
|---|---|---|
| A repeated `Lock` erased its key's value | It puts only an absent key | `compat.TestRepeatedLockAndCampaignWriteNothing` |
| `Proclaim` without a lease made the key permanent | The key keeps its lease | `compat.TestProclaimWithoutALeaseLeavesTheKeyLeased` |
| Lock errors had the codes of the inner calls | `Unknown`, except those that ask for a retry or for other credentials, which is now a listed difference | `compat.TestLockErrorsHaveTheCodeUnknown` |
| `LeaseLeases` was ordered by ID | It asks the leader for the remaining times, at the cost of at least one quorum round for each 4,096 leases. Deadlines closer than a round can still swap. | `server.TestLeasesAreListedByExpiry` |
| Ties in a sorted range of over 131,072 keys with a limit | The store sorted in parts. It now sorts all ranks at once, as etcd does, at the cost of 16 bytes a key. | `mvcc.TestLimitKeepsTheOrderOfTiesInALargeRange` |
