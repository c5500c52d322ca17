# Backup format and restore

## Format

| Option | Verdict |
|---|---|
| Write etcd's bbolt format | `etcdutl` could read it, but the member would have to build a file as large as its uncompressed history before it sends a byte. |
| Copy the checkpoint and the log segments | Fast, but it has dead values, pins segments and ties backups to the disk format. |
| A logical stream at a pinned revision (chosen) | Independent of the disk format, and needs no temporary file. |

Versions are in key order, so the versions of one key are adjacent in the zstd stream. 460,000 versions of 4 KB, whose
single values compress 2.75x, made a file of 420 MB in 14 s on one thread. Write p99 at 3,000 writes/s was 9.0 ms during
the backup and 7.2 ms before it, in one run on a shared machine.

The view holds back the trimming of history, so a compaction cannot fail a backup. The bound on that is a stall timeout of
one minute; a client that reads slowly but steadily can hold history for longer, and needs the root role if auth is on.

Restore reads the file twice. Verifying the SHA-256 first means that bbolt, which panics on invalid pages, sees a corrupt
file only with `--skip-hash-check`, and that a corrupt file creates no directory at all.

## Restored members must not diverge

- Each directory records a hash of the file and the revision bump, and a cluster forms only if all are equal. Without it,
  members would apply one log to different states.
- The restored state is at log index 1, which no log holds, so a member that is added later copies the state. At index 0
  it would replay the log onto an empty store.
- The first plan was that a restored directory has no identity, and that only the server's flags define the cluster. But
  `etcdutl` stores the membership, so procedures written for etcd can omit `--initial-cluster` when they start the members.
  Each would then have formed its own cluster of one and accepted writes. A restore for several members now records them,
  and the server refuses to start alone.

## Backups without a quorum

etcd serves a snapshot from any member, however stale. Ours waits for a linearizable read, so a scheduled backup cannot
silently hold old data. That removed the usual recovery from a lost quorum, which `snapshot export` restores.

## A bug found on the way

The test that grows a restored cluster of one timed out in `MemberAdd`, in one of three runs under the race detector. An
added voter counts in no quorum until it has started, so check-quorum made the leader resign at its next tick, and the
answer was lost whenever that tick came before the entry's sync. A change of voters now restarts the check-quorum timeout.

## The default revision bump

Without a bump, a watch that had seen a lost write received nothing after a restore for the test's 60 s. The earlier test always passed the flags.
The usual 10^9 lasts 83 minutes at 200,000 writes/s. A bump from the clock would also separate two restores of one backup, but members restore
at different times. So it is the constant 10^12: 57 days at that rate, and 9,000 restores until a revision exceeds a JSON client's 2^53.
The cleaner visited each revision since its start, which a cutover can now make 10^12, so it starts at the compact revision.

## Cost of a backup at 0cbe9992

One run at commit `0be5d97`, with three members and the generator on one virtual machine, limited to 8 of its AMD EPYC vCPUs.
`steadykv-bench load --endpoints URLS --scale 0.2 --warmup 1s --cooldown 0s --duration 12s --runs 2` wrote 400,000 keys of 4 KB (1.6 GB), and then 3,000 writes/s.
The backup started with the second measurement and outlasted it. The other two steps ran after the members had stopped.

| Step | Time | Notes |
|---|---|---|
| `etcdctl snapshot save` | 15 s | 415 MB file with 447,000 versions |
| Write p99 before and during it | 9 and 12 ms | No failed write |
| `steadykv snapshot status` | 3.3 s | |
| `steadykv snapshot restore` | 12 s | 142 MB peak resident memory; 0.9 GB directory |
