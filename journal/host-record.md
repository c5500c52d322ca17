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
Other rollbacks are left to the [restart rules](restart-rules.md), except that they [skip revisions in cluster version 3](bugs/bug-2120-rollback-to-version-3.md#with-an-absent-voter-or-a-hold). A disk that is not verified never overwrites its cluster's record, or a second start on the copy would serve.

## What no server can tell

A machine that was reinstalled, or returned to an image of all its disks, and that no peer reaches, has the files, flags and messages of a first start, or of a reboot at the time of the image.
It must serve in those histories, so it serves in this one, and stops when its peers dial it. Likewise a founder that missed its removal, and then meets only members that missed it too, equals a wiped one.

## Rules and limits at 0cbe9992

### Replacing a member

**With the same peer URL**, no membership change is needed. Stop the member, empty its data directory and start it. It
keeps its ID, [copies the state](../docs/internals/storage.md#catch-up) and is promoted automatically. Wait for `/readyz` before replacing another.
An empty member without the cluster's token joins only with `--initial-cluster-state=existing`, as does one that leaves a restored cluster for another that does not serve.

Founders may list none of the later members, as kubeadm's first node does. Each member therefore keeps a *host record* of its peers in [`--host-record-dir`](../docs/configuration.md), outside the data volume.

| Founders start with | They |
|---|---|
| Empty directories | Wait for the recorded peers, and rejoin them. To form an empty cluster instead, run the `rm` command in their status. |
| Empty directories, and another name, token or peer authority, as after `kubeadm reset` and `init` | Form a new cluster. They also do so if every recorded peer is empty, or one reports their removal. |
| A copy from before the cluster grew | Wait for a leader, and catch up. |
| Empty directories and no record, as after a reinstallation | Serve an empty cluster, unless a peer dials them. They exit once half as many old members as they are have done so, until you rejoin them or delete the file `member/previous-cluster`. Another token or a change of the new cluster's members prevents that. |

**With another URL**, remove the old member, then add the new one.

### Changing the membership

An added member counts in the quorum only once it has copied the state.

```sh
etcdctl member add m6 --peer-urls http://10.0.0.6:2380
```

Start it with the `ETCD_*` variables that this prints, its listen URLs and an empty data directory. If it was started after an addition that failed, empty it again, because it keeps that ID. It refuses another member's directory. Once it passes `/readyz`:

```sh
etcdctl member remove OLD_ID
```

`steadykv status` shows the IDs. A change that would leave no active quorum is refused. A removed member exits with status 0, and needs
an empty data directory to be added again. Update `--initial-cluster` on all members afterwards, for the day that one
starts empty, or on an old copy of its disk. After a reboot, a sole voter waits for each listed peer whose URL no member has had
since its previous start, unless the flag listed a former member at that URL then too. It also waits for each listed learner, which may have become a voter.
A `member add` ended the first wait at this commit; [that rule was removed](etcd-habits.md).
