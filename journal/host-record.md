# A durable record outside the data directory

**Problem** (bugs [112](bugs/bug-112-wiped-founders.md), [113](bugs/bug-113-sole-voter-disk.md), [645](bugs/bug-645-old-copy-with-learners.md) and [646](bugs/bug-646-restart-stops-reused-founder.md)).
kubeadm's first node lists only itself. With an empty or old volume, after a reboot and while its peers were down, it served that store and acknowledged writes.
Release 0.4.0 kept the membership on tmpfs, and waited for those peers for at most 10 s.

**Decision.** The record is also synced to `--host-record-dir`, and the wait has no timeout. `internal/consensus/formation/host_record.go` has the rules as a table.

## Starting afresh must still work

An earlier build without a timeout was given up, because no new cluster formed after all directories had been deleted. These cases now end without an operator:

| Case | What tells |
|---|---|
| One member, or all members in `--initial-cluster` | The record has no unlisted peer. |
| `kubeadm reset` and `init` | No certificate of the peer authority is the recorded one. A rotation keeps one, and the record follows it within 1 s. |
| Another name or token | The record has both. |
| A grown cluster on loopback | Each peer's record is on this machine too, and names a directory that is gone. |
| A `member add` whose member never started | No joiner has asked for a description, so it has no data and is not awaited. |
| The peers start empty, or report the founder's removal | Their answers |

Otherwise the status and the log name the peers and one `rm` command, which takes effect without a restart.

## Options

| Option | Result |
|---|---|
| Only the durable directory | Rejected. In a container without the new mount it is writable but temporary, so 0.4.0's protection would be lost. Both copies are written. |
| A durable default for loopback URLs too | Rejected. Each test run would leave a file in a home directory, and unrelated projects on port 2380 would share it. |
| Refuse to start without a writable directory | Rejected. etcd starts on a read-only root file system, and as a user without a home. |
| Sync the record before an addition commits | Rejected. A commit would wait for a second disk. The answer to the joiner waits instead ([bug 853](bugs/bug-853-record-lacks-first-peer.md)). |
| `--initial-cluster-state=existing` in the pod manifest | Rejected. The manifest could not found a cluster after `kubeadm reset`, and it is on the same disk as the record. |
| An old copy exits | Rejected. Without a reboot the marker makes it stale, and it catches up by itself. The record now does the same. |

The record's commit index is one that the data directory had synced, so an intact directory is never behind it. It makes a disk stale only if it also has a member that the log lacks.
Other rollbacks are left to the [restart rules](restart-rules.md). A disk that is not verified never overwrites its cluster's record, or a second start on the copy would serve.

## What no server can tell

A machine that was reinstalled, or returned to an image of all its disks, and that no peer reaches, has the files, flags and messages of a first start, or of a reboot at the time of the image.
It must serve in those histories, so it serves in this one, and stops when its peers dial it. Likewise a founder that missed its removal, and then meets only members that missed it too, equals a wiped one.
