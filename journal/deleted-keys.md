# Ranges over deleted keys

A range with limit 1 took 1.4 s behind five million deleted keys, because it visited each until the next compaction. The tree counts live keys, and the applier already skipped empty subtrees.
A reader could not: a key may be deleted after its revision, also while it has released the lock.

| Option | Outcome |
|---|---|
| Skip only until the first delete after the read's revision | Not built. A queue has deletes all the time, and a paginated list reads an earlier revision. |
| Skip, and add the later deletes from the log of creates and deletes | Not built. It needs a merge in key order, and that log is bounded. |
| **Each node has an upper bound of its tombstones' revisions** | Chosen. A read at or above it skips the node's empty entries. It costs 8 bytes a node, and one walk to the root for a delete. |

A read of a revision before the deletes still visits the keys, as it must. One recent delete makes it visit at most that leaf's 64 keys. The seeks of resumed watches skip in the same way.

Behind five million deleted keys, the store now measures and answers that range in 58 µs, and in 3 to 5 µs when it is repeated. That is one run in one process, without the call's own cost.
