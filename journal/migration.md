# Migrating clusters of version 1 and 2

## Problem

Fifteen open bugs of 0.4.0 needed a cluster version below 3, or a member of 0.2.0 or 0.3.0. Most could not be fixed, because the old member counts votes by its own rules.
Running only at version 3 or higher ends them. The old data must still open with the new executable alone, and keep history, leases, auth, alarms and membership.
Killed members' logs end differently, so no single directory is the cluster's state.

## Options

| Option | Result |
|---|---|
| Run 0.4.0 until the version rises | Keeps everything, but needs a second executable. |
| Export each directory, and restore the newest everywhere | Loses the cluster ID, added members' IDs, learners and alarms. |
| An offline command that rewrites each directory | Not built. No directory alone tells which entries are committed, so the operator would compare logs and copy one between machines. It also needs its own crash safety. |
| **Start the new executable on every member; the first leader's first entry raises the version** | Chosen. Raft already reconciles the tails and survives interruptions. The operator runs no command. |

## Why it is safe

- The raising entry precedes every entry that the new release creates. Older entries replay under the version at their index, so the decoders and the state machine's gates stay.
- It changes no voter, so it is an ordinary entry. An uncommitted rise by 0.4.0, or by an interrupted migration, is either kept or overwritten. A leader whose latest configuration is still below 3 appends another.
- The core drops the messages of a member that is limited to a lower version, so no old rule counts a vote or an acknowledgement.
- Version 1 names no generations. A replaced machine's marker still verifies its disk, and with a lagging voter it outvoted an acknowledged write (bug 114).
  Such disks therefore start unverified. A replaced disk is then an old copy after a power loss, which `model/` covers. The vote draws a generation, and the raising entry names it.
  The cost is that every voter must start, or the operator must accept the disks, and that the revision [jumps](revision-gaps.md).
  The entry goes straight to version 4: a recovery at version 3 compacts all history, as the first test without a voter showed.
- Versions 1 and 2 record at most one recovery. The raising entry copies those that the log and the `recoveries` file show, so a member with abandoned writes still stops.
  Releases before 0.4.0 wrote no such file, so the manual says to empty a member that missed one of their recoveries.

## The attempted rolling upgrade

The core's first write has generations, which 0.2.0 cannot read. So the node does not run until one peer answers as a migrating or migrated member, and it exits if a peer answers with an old release.
Waiting for every voter or a majority at that point was rejected: a lagging directory lists outdated voters, and status and the operator's command need the running node.
The exit comes after 10 s, because a simultaneous restart finds some old processes still draining.

An unrestricted 0.4.0 and a 0.5.0 with `--max-cluster-version=3` report the same maximum, but only the first would serve at version 2. The fields that 0.5.0 appends to its description tell them apart.

## Checks

- `raft.TestInterruptedMigrationKeepsCommittedEntries` converts diverged disks of 1, 2, 3 and 5 voters and a learner, and kills all members within 7 ms of each of four elections, in 240 seeds.
- `test/upgrade/migration_test.go` runs real clusters of 0.2.0, 0.3.0, and 0.4.0 at versions 1 and 2. It compares the keys at every retained revision, events, leases, users, roles, alarms, members and the cluster ID.
- The simulator cannot write old data any more, so it does not run the migration. It and the core's tests form at version 3, and cover the rise to 4.

## Rules and limits at 0cbe9992

- A member that finds a peer on the old release exits after 10 s and says so. The old release still opens its directory. A member that reaches no peer waits.
- From version 2, a majority of the voters suffices. From version 1, every voter must start, because its disks cannot prove that they are current, and status names the missing ones.
  As after a power loss, the revision then jumps ahead, and no history is lost. If a voter is gone for good, is empty or has never started, run [`steadykv member accept-unverified-disks`](../docs/runbooks.md#steadykvnoleader).
- Empty the directory of a member that has been down since an `accept-unverified-disks` under the old release. It may hold writes that the others gave up.



The cluster version selects the formats of entries and files, the result of each command, and the state hash. It
rises by itself to the highest version that every member allows, once all voters have caught up. A learner counts unless it has been silent for 5 s. Status names
each member that prevents a rise. Remove one that is gone with `etcdctl member remove`.

| Version | Highest version of | Runs with |
|---|---|---|
| 1 | 0.2.0 (commit `1ec615f`) | 0.2.0 to 0.4.0 |
| 2 | 0.3.0 (commit `04687cf`, which reports `0.3.0-dev`) | 0.3.0 and 0.4.0 |
| 3 | 0.4.0 (commit `ce72930`) | 0.4.0 and 0.5.0 |
| 4 | 0.5.0, whose [changelog](../CHANGELOG.md#format-versions) lists what it adds | 0.5.0 |

A new or restored cluster starts at the highest version that all members allow. A member that meets a version it lacks
stops, names the version and leaves its files unchanged.

Within a second of the rise to version 4, each member moves its state into [`DATA_DIRECTORY/member`](../docs/internals/storage.md#data-directory) while it serves.
Until then, scripts that delete or replace that directory do not work: the restore or the start fails, and says why.
