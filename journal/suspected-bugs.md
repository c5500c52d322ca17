# Suspected bugs

Model testers tried these suspicions on real processes of 4198d85, 3e5d7d0, 869633b or ae9a675. Bugs from 601 on are their finds, and each has a file here.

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
| Two running machines of one member are promoted in turn | Yes, 12 times each under alternating cuts; none of 20,706 writes was lost |
| `EIO` in the checkpoint or the log's tail is retried for ever | Yes; see bug 311 |
| A restart trusts a repeated directory sync | It continues, and lost none of 146 writes; a power loss after it was not tried |
| A CPU overload times writes out; reads starve beside the applier | No: 18,536 were shed and none timed out, and reads took at most 31 ms |
| A filtered Range scans more than was measured | Bugs 625 and 644 |
| A restart after 10,000 grants is slow | Bug 626 |
| A moved watch that its new member sheds is canceled | Bug 640 |
| A slow backup ends as compacted when its member imports | Bug 641 |
| A login that times out in the proxy ends a watch | No (`TestLoginThatTimesOutInTheProxyEndsNoWatch`) |
| clientv3 panics if progress follows a revoked watch | Bugs 680 and 683 |
| A drain closes `::1`; peers of mixed IPv4 and IPv6 use only TCP | Bugs 690 and 691 |
| With a password and two endpoints, rebalancing moves few streams | No: it reached 90% |
| A retried `Lock` gets `session is expired` while its lease lives | Yes, if an abandoned call with that lease overlaps it; etcd answers the same |
| Simulator seeds 1802 at e224c60 and 916342 at 0126768 | An overload of a 4 KiB log (see bug 652), and bug 671 |
| `TestLeasesExpireWithRareHeartbeatsOnLongLinks` fails on other seeds | Its workload then renews or revokes the lease. In 30 seeds, each expiry was at most 450 ms late. |
| Blocking UDP on all members causes a handoff | Not in five cycles |
| A real cgroup's memory limit | Bug 726; 56 rounds of fills and faults at 512 MiB had no kill |
| Response times allow fast password guessing | Yes; see bug 217 |
| A pause stalls one-endpoint clients | Bug 719 |
| The proxy answers `no leader` without a search | Bug 725 |
| An import from a member whose apply has just failed | Bug 754 |
| A follower stops silently at a batch of an unknown version | Not by reading: it drops the batch, and logs that |
| Two members quarantine unreadable data at once | Safe by reading: each needs a serving majority to which neither belongs |
| A member that joined on a lost addition keeps that ID | Yes, until it is emptied; it logs the mismatch, and its reads were right |
| `KeepAliveOnce` returns `EOF` | Bug 757 |
| A new watch with an expired JWT ends a relayed stream | Bug 758 |
| A full read queue rejects such a watch | By reading, only with 1,048,576 pending queries, and as `too many requests` |
| 20,000 `Lock` waiters queue slowly | In 50-60 s, against 20 s on 04687cf. No call failed and no lease was lost, in one run each. |
| Large values exceed `vm.max_map_count` | Plausible: freeing 1,500 added 1,493 mappings. The limit needs over 8 GB, and was not reached. |

About 265,000 recorded calls under random faults at 4198d85, and 702,000 at 3e5d7d0, had no lost write or wrong answer. 544,705 at 869633b showed only bug 692, and 1,201,199 at ae9a675 showed nothing.
Neither did 501,940 at 4d3e236, across 64 runs of `accept-unverified-disks`. 2,521,570 from 158964e to 2c445ed showed only bugs 125, 692, 747 and 777, and 583,218 at 64c1e05 only bugs 125 and 793.

## Not tried

- Forwarded watch windows, blocked output and request IDs have no budget.
- Simulator seed 4507 at 7aa4524.
- One member exit in a run with two proxies and `--max-concurrent-streams=40`, whose logs were lost. It did not recur in 18 runs.
- With all disks nearly full, a useless handoff may occur every 10 minutes. On a frozen file system, SIGTERM took over 15 s.
- Clients with one endpoint lost leases around faults of their member, and with its peer link shaped to 200 KB/s.
- With equal one-CPU quotas on a busy machine, saturating writes caused a `cpu_starved` handoff in 3 of 5 runs, and drains in at least two. No call failed.
- After the fix of bug 719, one of 60 runs still stalled for 15 s and lost two leases, on a heavily loaded machine. Bug 756 has that symptom, but 80 more runs without its fix did not stall.
- A watch that is added to a stream with an expired JWT can fail after a password reset, or end a plain gRPC client's stream during a quorum loss.
- Behind HAProxy, a cut of 1.8 s closed watches that require a leader.
- With only 0.2.0 peers, a member with a hung disk commits a write, and reports its response as unreadable.
- With `--election-timeout=10000`, `accept-unverified-disks` just after a start needed a second run.
- Until a value's first read after a restart, a forwarded call reserves its compressed size.
- A lasting error such as `EACCES` while values load may block all checkpoints. A restart forgets placeholders for old values until they are read.
- A relay that is delayed by 150 or 300 ms is kept beside healthy ones. An export of a checkpoint with 2 MiB of damage may be very slow.
- Txns with `ignore_value` may overshoot the quota on small disks.
- Three renewals through the proxy took over 1 s during one isolation of a member.

## Tests that failed once at a load average of 180 to 330 on 32 cores

Each was repeated on two cores beside 12 busy loops, at ae9a675.

| Test | Result |
|---|---|
| `TestClientsMoveAtABoundedRate` | "slow links" failed 4 of 4 runs. All members had seconds of slow time, and by design none drains unless its peers are faster. |
| `TestFleetRunsWithAuthAndASharedPrefix` | Its etcd case failed 2 of 3 runs, because etcd was overloaded. steadykv passed all three. |
| `TestRestoredClusterEqualsItsSourceAtEveryRevision` | 10 runs passed, so its cause is unknown. |
