# Suspected bugs

Model testers tried these suspicions on real processes of 4198d85. Bugs from 601 on are their finds, and each has a file here.

| Suspicion | Result |
|---|---|
| A watch gets neither events nor `compacted` while a member is silent; `HashKV` fails at an idle cutover | Bug 601 |
| A ring of three one-way cuts stops writes | Bug 604 |
| A large put is refused as "too many operations" | Bug 607 |
| Stalled RangeStreams on a busy connection are never evicted | Bug 609 |
| A `Lock` that outlasts its token leaves its key | Bug 610 |
| JSON watches get renewals refused | Bug 616 |
| Leader changes after restarts and bulk loads | Not in three cycles; but see bug 602 |
| A disk overload times writes out | Not with 1 s syncs at 20 MB/s: 2,405 were shed, and none timed out |
| A failed sync followed by a hung disk | Recovered, in one run |
| A refused `member promote` takes effect later | Not in four inconclusive attempts; the cause of bug 109 applied |
| Unauthenticated peer connections take the descriptors of storage | Not with 900 of them |
| `raft.FinishImport` panics | Not by reading: the log is trimmed only to delivered entries and not during an import, whose minimum index covers those. The reading found bug 635. |
| `raft.trackConfiguration` panics | By reading, only for a stored entry of a later release, with a message that names its version. Received entries are validated, and duplicate founders are refused. |
| A slow backup reader holds history | It is aborted at the quota |

About 265,000 recorded calls under random faults, at four election timeouts, had no lost write or wrong answer.

## Not tried

- Two running machines of one member are promoted in turn. `EIO` in the checkpoint or the log's tail is retried for ever.
- A restart trusts a repeated directory sync. A follower stops silently at a batch of an unknown version. An import from a member whose apply has just failed.
- A CPU overload times writes out. Forwarded watch windows, blocked output and request IDs have no budget. Reads starve beside the applier.
- A filtered Range scans more than was measured. Large values exceed `vm.max_map_count`. A restart after 10,000 grants is slow. Simulator seed 4507 at 7aa4524.
- A login that times out in the proxy ends a watch. A moved watch that its new member sheds is canceled. A drain keeps only 127.0.0.1 open, not `::1`.
- Blocking UDP on all members at once caused one handoff. A slow backup ended as compacted when its member imported. Each was seen once.
- The limits of scans, one-endpoint clients in a drain, and a real cgroup's memory limit are unchecked.
