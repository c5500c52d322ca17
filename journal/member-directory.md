# The state is in DATA_DIRECTORY/member

## Problem

Restore scripts for etcd treat `DATA_DIRECTORY/member` as the whole state. One kind deletes it and restores into the volume. With 0.4.0 the delete did nothing,
the restore refused, and the member served the data that was to be replaced. Another restores with default flags and moves `default.etcd/member` into place.
There the move failed, and the member served an empty store.

Release 0.4.0 refuses any directory with `member` as etcd's, and a cluster at version 3 must be able to return to it. So the layout has to depend on the cluster version.

## When to move

| Option | Result |
|---|---|
| At the next start after the rise | Simplest. But the last step of an upgrade is a start *before* the rise, so most members would stay flat for months, and the scripts would fail when they are needed. |
| Restart in the process after the rise | All members apply the rise at once. Staggering them needs a protocol, and drains every client once more. |
| A symbolic link `member` to the directory itself | `mv member elsewhere` would save no data. |
| Rename the files while they are in use | Chosen. `segments` moves as one directory, so there are about ten renames. |

`vfs.Movable` translates paths and excludes calls with a path during the move. Open files stay valid. A sync checks that its file still has its path, so the first one after a move
learns the new path and repeats. Otherwise reads, writes and syncs take no lock.

In one run, three processes with about 500 MB each were rolled from ce72930 at 1,500 writes/s of 4 KB, on a shared machine with a load average above 50. The moves took 3.1, 3.3 and 4.8 ms,
and came 8 to 420 ms after the proposal of the rise. None of 44,997 writes failed. The longest gap between commits in the whole run, restarts included, was 19 ms.

## How to move

Creating `member` and renaming files into it is the obvious way. After a crash, a script that deletes `member` would leave half a state, and one that replaces it would get two states merged.
So the files gather in `member.moving`, which one rename publishes.

That opens another hole: 0.4.0 would see an empty directory, and a sole member would serve an empty store. So `format` is copied, not moved, and its version 4 keeps 0.4.0 out until `member` exists.

An empty or restored directory starts with `member`, because a member that never forms must be replaceable by the scripts too. It moves out before it records an identity at version 3,
or at once under `--max-cluster-version=3`. That move uses the same staging directory. Recovery always finishes into `member`, so it needs no direction; the member then moves out again.

All members move at once, so a directory that cannot move must not stop them. A refused rename is undone, and repeated a minute later. Only a failed sync, or a failure of the undo or the last rename, restarts the member.

## Scripts on a flat directory

Nothing shows that a script has deleted a `member` that was not there. A restore into such a directory could write `member` beside the old state and let it win,
but then a mistyped `--data-dir` would replace a member's data. So the restore refuses, as `etcdutl` does for a directory with data, and a member that finds both states refuses to start. Both errors name the way out.

The restore's default directory is now `NAME.etcd`, which the scripts expect. The server prefers that name when it exists, so the restore keeps `NAME.steadykv` if only that one does: otherwise a drill would take over at the next restart.

## Tests

`storage.TestInterruptedMoveLosesNothing` stops each move before every change of the disk, with 24 seeds of lost renames, and interrupts the following start too. After each crash it checks
what a script and 0.4.0 would see. It fails without the sync after the renames, without the sync after the last rename, and without the `format` file that keeps 0.4.0 out.
The simulator's members always start with `member`, so it does not cover the move.

## Rules and limits at 0cbe9992

### Data directory

As in etcd, a member's whole state is in `DATA_DIRECTORY/member`, and deleting that empties the member. Beside it there is only a second `lock`. Other files there are left alone.

At cluster version 3 the same files are directly in the data directory, where release 0.4.0 expects them. They move through `member.moving`
once version 4 is committed, and the next start finishes an interrupted move. A member whose files cannot move, as when `segments` is a mount point or a relative symbolic link,
keeps serving, logs a warning and tries again each minute. `internal/storage/layout.go` has the protocol.

| Path | Contents | Byte layout |
|---|---|---|
| `format` | The highest cluster version whose records the log has, and the log's checksum salt | `internal/storage/format.go` |
| `identity` | Cluster and member IDs. Like `format`, it holds two checksummed copies | `internal/storage/directory.go` |
| `lock` | Empty. Its lock also excludes a process on another mount of a network file system that shares file locks | `internal/base/vfs/os_lock.go` |
| `first-configuration` | On a member that joined: the oldest membership that its peer knew, whose URLs prove the cluster's token | `internal/storage/first_configuration.go` |
| `peer-urls` | The peer URLs of the members, and of former ones that `--initial-cluster` may still list, in two checksummed copies | `internal/node/member/peer_url_history.go` |
| `recoveries` | Written by 0.4.0 below cluster version 3: the committed entries that [skipped terms](../docs/internals/consensus.md#restarts). The migration reads it. | `internal/consensus/raft/trimmed_recoveries.go` |
| `import-recoveries` | During an import: the last leader's entries that skipped terms, by which a restarted member rejects sources | `internal/consensus/raft/abandoned_entry.go` |
| `lineage` | The epoch of the cluster, and the members that its restore has replaced | `internal/consensus/formation/succession.go` |
| `conflict` | Why the member [must not serve](../docs/backup.md#the-replaced-cluster) beside another cluster | `internal/storage/lineage.go` |
| `previous-cluster` | A cluster ID as text. It [prevents a start](../docs/operations.md#replacing-a-member) | `internal/node/member/previous_cluster.go` |
| `token-uses` | The last uses of [simple tokens](../docs/security.md#credentials). It is not synced, and its loss costs only logins | `internal/kv/auth/token_saving.go` |
| `idle-records` | The records from which idle watches resume after a restart, saved after each compaction. It is not synced, and its loss ends them as compacted | `internal/kv/watch/resume/records_file.go` |
| `segments/*.segment` | Log segments, cold segments and free files, up to 32 MiB each | `internal/storage/wal/frame.go`, `internal/storage/record.go` |
| `last-segment` | The number of the newest segment with synced frames. The writer updates it before it acknowledges them, and maintenance syncs it. | `internal/storage/last_segment.go` |
| `checkpoint` | Index, metadata, hard state, the list of segments and where replay starts | `internal/storage/checkpoint_file.go` |
| `quarantine/`, `quarantine-2/` to `-8/` | The files of a directory that did not open, and the cause in `corrupt`, until the member is promoted and has read back its whole history | `internal/storage/quarantine.go` |
| `diverged` | Why the state is wrong. It [prevents a start](../docs/runbooks.md#steadykvcorruptiondetected) | `internal/storage/invariant.go` |

A member refuses a directory that is locked, has a newer format, belongs to etcd, is an unfinished restore, or has a state both in and beside `member`.
It exits if the directory of its state, or `lock` in it, is deleted, moved or replaced while it runs. A write to a segment that has lost its name counts as a failed sync.
The restart marker is one file per member in `--marker-dir`, outside the data directory. The log writer updates it, so a stall there is masked like one of the disk.
Beside it and in `--host-record-dir`, `membership-*` has the member's cluster and peers, and `removal-*` its removal, for a start with [an empty or old directory](../docs/operations.md#replacing-a-member).
