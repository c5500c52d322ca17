# State machine: deduplication, lease deadlines and hash checks

## Forgetting old incarnations

A member proposes a batch again after each leader change, so the state machine drops duplicates with a floor and a set for
each incarnation. Every restart adds an incarnation, and they are random, so nothing says which of a member's is older.

| Option | Problem |
|---|---|
| Keep one incarnation for each member | A delayed batch of the old incarnation replaces the new one's record, and the new one's next repeat is applied twice. |
| Keep all | Unbounded in a crash loop. |
| Forget the least recently active | A delayed duplicate of a forgotten incarnation looks like its first batch. Unlikely, but a wrong answer. |
| The same, with a horizon (chosen) | One more varint in each batch. |

A batch carries its proposer's applied index. The table keeps the highest log index of any forgotten session, and a
session created later drops every batch whose applied index is below that. The session has to keep that horizon, and not
only check it at creation: a fresh batch can recreate the session before the old duplicate arrives. A dropped batch ends
as "outcome unknown". The property test runs with a limit of one to four sessions; the default is 256.

## Lease deadlines

The keeper runs on the consensus loop, so its worst call matters more than its mean. A heap of leases with lazy renewal
was rejected on paper: after a leader change all leases have the same deadline, and one call would sift all of them.
Leases with one TTL expire in renewal order, so the keeper has a list for each TTL and a heap of the lists, and a restart
of all TTLs is one timestamp.

| 200,000 leases | Time |
|---|---|
| `Renew` | 67 ns |
| `Restart`, which rebuilds from the table | 21 ms |
| `StartTerm`, on a keeper that followed grants and revocations as a follower | 14 ns |

The rebuild was guessed at 10 ms. At 21 ms it alone exceeds the goal for a handoff, which is why `StartTerm` exists.

There are two kinds of restart. Within a term, a lease that was handed out for expiry stays expiring, because the entry
can still commit. In a new term the entry is applied or void, and the lease is live again.

## Capturing without a pause

Leases and auth records are in copy-on-write B-trees. A checkpoint clones them in constant time under the apply lock and
encodes them outside it. With maps, it would sort and encode 200,000 leases while the applier waits.

## Hash checks

If followers only compare with the leader's hash, a corrupt leader makes four healthy members believe that they are wrong.
So each member proposes its own hash for a check entry, and concludes that it diverged only when a majority of the voters
reported one other value. The hash covers the revision, keys, leases and auth.

## Allocations

`BenchmarkApplyOnFollower` showed one allocation for each command on members that had not proposed it. The key store's
session escaped through a pointer in a struct whose other field was stored in the heap; escape analysis does not
distinguish fields. Embedding it by value removed the allocation.
