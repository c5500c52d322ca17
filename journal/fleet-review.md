# Review of the code for a fleet

The review covered pooled buffers, the pollers and TLS records, sessions, watch rows and shared replay, large deletes, renewals and expiry, and logins. It found no wrong answer and no use of a released buffer.

| Fault | Why the tests missed it | Test |
|---|---|---|
| The login proof of a simple token is not signed, but was part of the token cache's key. One valid token could fill the cache and evict the extended expiry of all others. A forwarded call has no proof, so it did not share its token's extension. | They checked which logins a proof permits, not the cache. | `TestVariantsOfOneTokenShareACacheEntry` |
| A token had become a substring of its call's metadata, so a cache entry retained up to 64 KiB. With the first fault, one user could exhaust the memory. | Their tokens were strings of their own. | `TestCachedTokenDoesNotRetainItsMetadata` |
| A watch stream stops reading requests behind 4,096 responses without events. If a revocation had discarded that many, their removal woke nobody, so later requests waited for the stream's next response. | None combined a backlog with a revocation. | `TestWatchRequestsContinueAfterBacklogOfDiscardedResponses` |

`TestInterruptedClientsGetOnlyTheirOwnData` runs two users with disjoint permissions on real processes with TLS. Their calls time out, and their connections stall, fragment and reset, while leaders are killed or isolated and disks hang. It checks each value and the order of events. With `-faults 24` it passed on 12,321 puts and 372,493 events. A build that writes into released watch responses fails it in 3 s.

Mutations showed that three limits on login proofs had no test: only clientv3 gets one, only from cluster version 2, and a delegated token has none. `TestOnlyClientV3GetsALoginProofFromClusterVersion2` and `TestDelegatedTokenHasNoLoginProof` now fail without them.
