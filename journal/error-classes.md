# Error classes

## Problem

Release 0.2.0 had one reaction to nearly every error: quarantine the data and copy it from the peers. That is right for one
bad disk. But all members run the same code on the same log for the same clients, so they can have one error at once.
1,024 idle connections to each of five members with 1,024 descriptors made a read of an old value fail with `EMFILE`, and
all five quarantined their data. One entry that did not apply had the same result.

The tests missed this for three reasons. The only injected errors were `ENOSPC` and a failed sync. The simulator and the
random faults damaged at most a minority. And both accepted a quarantine or an exit after a failed sync as correct.

## Decision

A running member never gives up its data. Only `storage.Open` quarantines, and only if bytes that it has read are wrong or a
file is missing. `vfs/errors.go` lists the errnos that blame the device; **every other errno is transient**, because a retry
destroys nothing. A failed sync is marked where it happens, since `ENOSPC` from `fdatasync` must not be retried.

| Site | Error | Class | 0.2.0 | Now |
|---|---|---|---|---|
| Start: flags, TLS files, ports, lock, foreign directory, `EACCES`, `EROFS` | | Configuration | Exit | Exit |
| Start: listeners, `Open`, identity | `EMFILE`, `ENOMEM`, `ENOSPC` | Transient | Exit, except for `ENOSPC` | Retry every second |
| Recovery: read or sync | `EIO` | Device | Exit | Retry every second; status names the error and the step. After 10 failed reads, quarantine if the others serve |
| Recovery: checkpoint, `format`, `identity`, log after the checkpoint | Bad checksum, missing file | Does not open | Quarantine until a leader is known; a second failure deletes the newer data | Quarantine until the promotion and the backfill are durable; up to 8 of them |
| Recovery: `format`, replay | Newer version or command | Unsupported | Exit | Exit, with the step |
| Recovery: replay | A record with a good checksum does not decode or apply | Broken invariant | Exit | Exit, with the step |
| Marker | `EMFILE`, `ENOMEM` | Transient | Unverified, and an outdated marker remains | Retry `Open` |
| Marker | Any other error | No marker | Unverified | Unverified |
| Log writer: open, create, write, raise of `format` | `ENOSPC` | Transient | Retry | Retry every 100 ms |
| The same | `EMFILE`, `ENOMEM`, a deleted free file | Transient | Quarantine or exit | The same retry |
| Log writer, checkpoint, cleaner, directory sync | `EIO` from a write; any error of a sync | Failed write or sync | Quarantine if the others commit, else exit | Acknowledge nothing, hand off, drain, restart in the process; exit for `EROFS` |
| Checkpoint, cleaner, pool, loading values | `EMFILE`, `ENOMEM`, `ENOSPC` | Transient | Quarantine or exit, except for `ENOSPC` | Repeat the step after 5 s |
| Published checkpoint | Bad checksum, missing, short, `EIO` | Damaged checkpoint | Quarantine at the next start | Read back after 10 minutes, and rewritten from memory |
| Read of a value: calls, watches, catch-up source, applier | `EMFILE`, `ENOMEM` | Transient | Quarantine | Forward or retry |
| The same | Bad checksum, missing or short segment, `EIO` | Damaged value | Quarantine | Fetch it from a peer |
| Applier; a peer's cluster version | Newer version or command | Unsupported | Quarantine | Exit, with the step |
| Applier | Any other error | Broken invariant | Quarantine | Exit, with the step; no checkpoint follows |
| Hash check | Outvoted | Broken invariant | Quarantine | Exit, and write `diverged` |
| Follower | Conflict with a committed entry | Broken invariant | Ignored | Exit, and write `diverged` |
| Import | Network, source or transient error | Transient | Retry | Retry |
| Import | The hash differs at the cutover | Broken invariant | Quarantine | Exit, with the step |
| Client and peer `accept` | `EMFILE` | Transient | Retry | Retry; clients cannot cause it |
| Reload of TLS files | `EMFILE`, `ENOMEM` | Transient | The new files are never loaded | Retry at the next handshake |
| `raft`: two panics | A verified configuration does not decode; an import precedes the log | Broken invariant | Panic | Panic; no file changes |

## Options

- **Quarantine after `EIO` in recovery**, so that a bad sector repairs itself. Rejected: an outage of shared storage fails the reads of
  all members, and looks the same. A member therefore quarantines only once a majority of the voters has answered that it serves.
- **Rewrite the log's tail after a failed sync.** Rejected: it writes over acknowledged frames on a device that has just failed.
  Recovery already reads with `O_DIRECT`; for file systems without it, it now drops the clean pages first. `vfs.Memory` models Linux here: after a
  failed sync, writes stay readable and never become durable. Without the drop, the default simulator seeds fail.
- **Only stop after an outvoted hash.** A supervisor would restart the member, and it would serve its wrong state until the next
  hash check, which needs a write. Hence the file `diverged`. At most a minority can be outvoted.
- **Stop at an apply error, and nothing else.** That was a wrong guess. A checkpoint that began just after the error held the batch's first
  commands under the previous index: revision 3 instead of 2, in `TestCheckpointNeverHoldsAPartOfAFailedEntry`.
- **Close the connections beyond the descriptor budget.** Rejected: in a reconnect storm that adds handshakes and client backoff. They wait
  in the kernel's backlog, where they hold no descriptor. The budget costs one pointer and two channel operations for each connection.
- **Reserve a percentage of the limit.** What storage needs does not grow with the limit, once it is bounded: every concurrent read of the
  open segment took a descriptor, 256 for 256 readers. With at most 64 reads and 64 cached files, the reserve is a constant 336.

## Checks

10,000 simulator seeds passed with transient errors and failed syncs on one member and on all. Neither counts as damage there any more, so
both also hit a cluster that has lost all the disks it can tolerate.

## Not covered

- A restart repeats a failed *directory* sync. That relies on the file system refusing further writes after a failed journal commit.
- Dropping the page cache is tested against `vfs.Memory`, not against a failing device.
- Unauthenticated connections to a peer port can take 256 descriptors, more than the peers' share of 128. The resulting errors are transient.

## Rules and limits at 0cbe9992

Log frames, checkpoints and values have checksums, and members compare state hashes every 5 s while there are writes. A
member never gives up a data directory that opens. Its log or status names the cause and your step.

| Finding | The member | Do |
|---|---|---|
| No descriptors, memory or space | Retries | Free the resource. |
| A damaged value, or a missing or short segment of values | [Fetches the values](../docs/internals/storage.md#corruption) from its peers, and keeps serving | Check the device. |
| A damaged checkpoint, while it runs | Writes a new one | Check the device. |
| A failed write or sync | Hands off, and restarts on its own data until the device works. It exits if the file system is read-only. | Check the device. If reads keep failing, [replace the member](../docs/operations.md#replacing-a-member). |
| A damaged checkpoint or log at start | Moves its files to `member/quarantine/`, copies the peers' state and history, and deletes them once it lacks no value | Check the device, and leave space for both copies. Without a quorum, [export](../docs/backup.md#after-the-quorum-is-lost-for-good) them. |
| An unsupported version or command | Exits. It only drops and logs a received batch of an unknown version. | Start a later release. |
| An entry that fails to apply | Exits | If the others serve, replace it. Otherwise export and restore. |
| An outvoted hash, or a conflict with a committed entry | Exits, and refuses to start while the file `member/diverged` exists | The same |

The only voter of a cluster exits after a quarantine. A corrupt member never forms a new cluster. If its `--initial-cluster` names only
itself, as on kubeadm's first node, it starts only while another member is running.

### A lost value

If every member's copy is damaged, the reads, writes and backups that need the value fail with `DataLoss`, and such watches are
canceled. While a member is down, they fail with `Unavailable`, and the watches wait. Status names the key and the next step: put or delete the
key, then compact past that revision. Backups work again after the first step, without the earlier history. With auth enabled, only the log names the key.
If no member can apply a [committed compare](../docs/internals/storage.md#corruption) of the value although all are running, [export and restore](../docs/backup.md#after-the-quorum-is-lost-for-good) one of them.
The export takes an operand with the value's CRC32C for equal and says so, and ends before any other such compare.
