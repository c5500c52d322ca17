# Readiness includes the history

## Problem

A member serves from its cutover, and copies history afterwards. Replacing three members in turn over a 2 MiB/s link left no member with
the history, and the leader compacted it. All six signals that a script can wait for passed early, and so did `member promote` and `member remove`.
The earlier tests replaced one member, or accepted a compaction whenever no member had the history.

## Decisions

- Delaying the vote until the backfill ends would cover every signal, but leaves the cluster a voter short for longer. Not built.
- "Not ready without the history" can hold on all running members at once, and a load balancer would then have no endpoint. So a member waits only
  while a peer that it hears has the history.
- `etcdctl endpoint health` reads the key `health` and lists the alarms. Failing that read would fail an application's key, so the alarm list fails. etcdctl 3.4 only reads.
- An empty member has the complete history of nothing. So the check follows the linearizable read, and a peer's report counts only after its promotion.

## A wrong guess

The compaction of lost history seemed to end every wait. But it must pass the cutover revision, and an idle cluster has no later one: `snapshot save`
hung for the test's 60 s. A member without a source now writes the backup itself, and marks what it lacks as compacted. A watch from exactly
that revision, and `HashKV`, still need the next write.

## Rules and limits at 0cbe9992

### Readiness

A member is ready once its promotion is on its own disk and it has the history, so that replacing each member in turn loses none. Until then:

- `/readyz`, `/health`, and `etcdctl endpoint health` (3.5 and later, through `alarm list`) fail. systemd keeps waiting, and `endpoint status` has an error.
- `steadykv status` shows its progress under `CATCH-UP`, and the role `catching_up` unless it leads.
- `member promote` is refused for it, and `member remove` for the only running member with the history.

If no running member has the complete history, the others are ready after 2 s, and reads of it wait. A member's gap reaches from the revision
at which its history was last complete to its cutover. Each further import adds a gap (below cluster version 3 it extends the first), and the lowest is backfilled first.
Members whose lowest gaps do not overlap backfill each other. Once every member runs and all those gaps overlap, the leader compacts up to the end of that overlap.
