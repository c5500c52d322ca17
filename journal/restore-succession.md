# A restore stops the cluster that it replaces

**Problem** ([bug 681](bugs/bug-681-lost-machines-stop-restored-cluster.md)). Two survivors of five are restored, and the three lost machines boot again.
In release 0.4.0 both clusters served different values, or the restored members exited and the old values returned.
The fix must not let a drill or a mistaken restore stop production. `internal/consensus/formation/replacement.go` has the rules as a table.

## What shows that one cluster replaces another

| Option | Result |
|---|---|
| The restored members tell the backup's members to stop | Rejected. A drill has the same backup, and often the same certificates. |
| A backup names its cluster ID | Rejected. Backups of earlier releases and of etcd lack it, and two restores of one backup name the same cluster, so neither follows the other. |
| Any restored cluster that answers at a peer's URL | Rejected. `member update` to a drill's machine, or a drill that grows onto a dead member's address, would stop production. |
| The restored founders took the peer URL of a member, and answer at a peer URL of that cluster | **Chosen.** |

A founder lists the members that it displaces by ID. It takes them from the configuration that every steadykv backup already has, from the [host record](host-record.md), and from answers and dials.
It adds the founders' own IDs, which are hashes of the token and the URL. So no backup format changed. An old member believes only an answer at one of its cluster's current peer URLs,
while it has no session with the member of that URL. The stop is the file `conflict`.

## Which one is later

Founders with one token and URL have the same ID in every cluster, so two restores list each other. Each cluster therefore has an epoch: the founders' highest clock, raised above every epoch that they know.
A clock alone would fail on a reinstalled machine that starts in 1970. The backup's disk generations are random, so a cluster that lists one is the later, whatever the epochs say.
`TestClustersNeverReplaceEachOther` runs every history of four formations, restores and returns with three clocks.

A return on purpose reverses the order: deleting `conflict` gives the old cluster a higher epoch, and lists the restored members as displaced. It fails while the restored cluster serves, so one deletion on a forgotten machine stops nothing.
A restored member may have no old member as a peer. After a dial of a serving, reinstated cluster of which it lists a generation, it therefore asks the members in its backup, and stops if one confirms that.
A model tester found that both served without this rule, and another that the dial alone let any holder of a certificate stop a restored cluster ([bug 850](bugs/bug-850-dial-stops-restored-cluster.md)).

## Mistakes

A restored member that finds the old cluster serving **stops for good**. The first design waited. The next power loss would then have let it form a cluster, which would have stopped every returning member.
An exit without a file has the same effect under a supervisor. The check runs only once all founders are present, so that members can be restored one after the other.

If the restore happened during a partition, both clusters have served when it heals, and either stop gives up acknowledged writes. The two histories, a site that was given up and a mistake, have the same messages.
One member beside a cluster that has served without a gap of 2 s since before the restore counts as the mistake. Several members, or an old cluster that was down or paused, count as intended. Both sides compare the same two durations, so no clocks must agree.
A member takes the start of that period from its peers. At first each process measured its own, so after a rolling restart the mistaken member stopped production.
Tolerating longer gaps was rejected: a site that was given up, and that returns after weeks, would stop the restored cluster.

A model tester found two ways for a drill to stop production. Its dials, through a host name that resolved to production, looked like those of a [wiped founder's](host-record.md) former peers.
They now count only if the dialer's cluster is not later, or production has not served since before it. And a drill on production's machine, with its flags and other listen URLs, left a host record that stopped the next start.
A running member now overwrites a record that replaces its cluster.

## The first meeting decides

A restore cannot check a cluster whose common peer URL its backup lacks ([bug 1204](bugs/bug-1204-old-cluster-outlives-restore.md)), so it may be a drill. Six changes tried to prove from the past which it is:
times of URL listings, earlier serving periods, and an inherited time of the formation. Each caused another bug (1550, 1551, 1890, 1893, 1950, 1951, 1990, 2020, 2030, 2031), and each wrong guess could leave both clusters serving. They are deleted.

Now the cluster that already serves stays. An old member that finds the restored cluster as it starts, or resumes after a gap, stops. It reports a serving period only after that survey,
and a restored member stops when a voter with such a period dials it. The two conditions are complementary, so a race can stop both clusters, but cannot leave both serving. No clock or duration is compared.

| Question | Answer |
|---|---|
| Which one is the restored cluster? | The one whose backup has a voter of the other. A description lists those voters. If neither or both have one, the epochs decide, and the listed member must have started, so that a mistyped `member add` stops no stranger. |
| Only one restored member is dialed. | It repeats the dial to the other voters. They also query the backup's voters. |
| Why not always stop the restored side? | Lost machines that boot again would stop every real restore of this kind, and serve its clients older data. |
| The backup has the common URL, but no restored member runs there. | The old cluster cannot find the restored one, so that stops once its query finds the old one established ([bug 2300](bugs/bug-2300-return-without-conflict-file.md)). |
| The old cluster runs 0.5.0, which lacks the survey. | A restored member that it dials in its first 4 s of serving lists the displaced ID, for which that release stops ([bug 2301](bugs/bug-2301-old-release-stops-restore.md)). |
| A drill is confirmed by mistake. | It stops again if the other cluster has served since before the confirmation ([bug 2302](bugs/bug-2302-confirmed-drill-stops-production.md)). |
| The source lists a clone's URL later. | A member that has found its source serving without a common URL forgets the source ([bug 2303](bugs/bug-2303-source-stops-clone.md)). |
| Why believe a dial? | A firewall often keeps a drill from reaching production. If the drill ran on, production's next outage would stop production. A forged dial needs a certificate that peers accept ([bug 212](bugs/bug-212-client-certificate-as-peer.md)). |

The price is that an old cluster that was cut off, or that returned while the restored member at its URL was down, stops a real restore. Both keep their data, and the error names the step that confirms the restore.
A restored cluster of release 0.5.0 never stops this way, so the old one stops at its next outage.

`formation.TestOneClusterServesAfterMeeting` explores every order of crashes, pauses and link changes with the real predicates, and treats a cluster as one member. `TestHistoriesLeaveOneClusterAndNoDrillStopsProduction` runs 20,000 seeded histories of restores, drills, membership changes, crashes and returns through them. `model/` and the simulator have no formation.

## Cost

A starting member asks every peer before it votes. The first answer from a serving member ends that. Otherwise a peer that neither answers nor refuses delays the start by 1 s.
A restored member listens for 600 ms, and waits up to 2 s for unreachable machines. A running member asks only after a peer URL has rejected its cluster ID.

## What no server can tell

1. **An old majority that exchanges no message with a restored member serves.** It has the files and messages of a majority whose other members are down, which must serve. One of the two stops once they meet.
2. **A restore in which no peer URL is reused stops nothing.** Old members have the messages of a cluster beside a drill, and restored ones those of the drill.
3. **A drill's dials stop a production that has only founders and has restarted since the drill formed** ([bug 851](bugs/bug-851-drill-stops-restarted-founders.md)), if they come from half as many members as it has, all with IDs that it lacks.
   It then has the files and messages of a machine that returned to an image from before a real restore.
4. **Two restores of one backup are ordered by clocks alone if no machine has a record of the first.** With a clock that is behind, the second one exits ([bug 1505](bugs/bug-1505-second-restore-with-late-clock.md)).

The proxy closes the first two while it runs. It asks each cluster whether it was restored, and for its epoch, and follows only a later restored one. It keeps no state on disk.

Members of release 0.4.0 do not stop by themselves, so beside their quorum the restored members still exit if their flags list it, or if there is only one.

## Rules and limits at 0cbe9992

### Restoring

A restore creates a new cluster with a new cluster ID. [Replacing a single member](../docs/operations.md#replacing-a-member)
needs no backup.

1. Stop every member of the old cluster that you can reach, and move its data directory away.
2. Restore each member **from the same file, with the same `--bump-revision` and `--mark-compacted`**:

   ```sh
   CLUSTER=m1=http://127.0.0.1:2380,m2=http://127.0.0.1:22380,m3=http://127.0.0.1:32380
   steadykv snapshot restore backup.db --name m1 --data-dir m1.steadykv --initial-cluster $CLUSTER
   ```

   If another user runs the member, as with the systemd unit, give it the directory with `chown -R`.

3. Start each member with `--initial-cluster`, and all with the same `--initial-cluster-token` or none. A member that was added later
   may lack the founders' token. The cluster forms when all of them run, or a majority has run for 3 s, whatever their `--initial-cluster-state`.
   The others join later, restored or empty. A second restore of one file waits for the members of the first.

   ```sh
   steadykv --name m1 --data-dir m1.steadykv --initial-cluster $CLUSTER \
     --listen-peer-urls http://127.0.0.1:2380 --listen-client-urls http://127.0.0.1:2379
   ```

| Flag | Meaning |
|---|---|
| `--data-dir` | The restore creates `member` in it, which you can also move into another data directory. It refuses a directory that still has a member's state. The default is `NAME.etcd`, or `NAME.steadykv` if only that exists. Like `--name` and `--initial-cluster`, it comes from the `ETCD_*` variables or `ETCD_CONFIG_FILE` if the flag is absent. |
| `--bump-revision N` | By default the revision [jumps](../docs/operations.md#revision-gaps) past all lost writes when the new cluster starts, and earlier history is compacted, so that watches end and Kubernetes relists. N is added before that jump. With 0, revisions and history are kept: if writes followed the backup, revisions repeat and caches go stale unnoticed. |
| `--mark-compacted=false` | Keeps the history, and ends only the watches that have seen lost writes. Use it only for a `snapshot save` of the cluster that the clients used last. In cluster version 3 the history is compacted anyway, and the jump is 10^12. |
| `--name`, `--initial-cluster` | The new cluster's members. As in etcd, the server's own list is then ignored. It applies only if the restore listed one member, or gave this member another name or peer URL. A directory that was restored for several members never starts as a cluster of one. |
| `--initial-cluster-token`, `--initial-advertise-peer-urls`, `--wal-dir` | Accepted for `etcdutl` scripts. Unlike in etcd, the server's token applies. |
| `--skip-hash-check` | Accepts `member/snap/db` from a stopped etcd's directory, which has no checksum and can lack etcd's last writes. |

After a restore every lease has its full TTL, alarms are cleared, and simple tokens are invalid. The auth revision jumps too.
A JWT stays valid if the backup has the password with which it was obtained, until that changes. JWTs of etcd, of earlier releases and of other issuers name only an auth revision: while any is unexpired, a bump of 0 needs a new JWT key. Restore all members with the same release.

| Mistake | Result |
|---|---|
| A truncated or corrupt file, or Ctrl-C | The command fails and removes what it created. |
| The command is killed | The server refuses `member`, unless it is still missing or has no file but `lock`. Delete it and restore again. |
| Members restored from different files or with different bumps, or only some restored | No cluster forms, and a member exits with the name of the one that differs. |

You can also restore one member and grow the cluster with `etcdctl member add`.

#### The replaced cluster

A restored cluster replaces the old one if it reuses at least one of its peer URLs. A drill with other peer URLs therefore cannot stop production. If it has production's host names, they must not resolve to production.
A member that must not serve exits, keeps its data, and refuses to start while the file `conflict` that its error names exists.

| Event | Result |
|---|---|
| The old cluster still serves when the restored members start | They exit. Empty them to rejoin it. |
| A majority of it runs without a leader | They wait, and their status names the members to stop. |
| Old members return | They exit before they vote. To reuse such a machine, move its directory away and [add it](../docs/operations.md#changing-the-membership). |
| An old majority reaches no restored member that has loaded its data | It serves until it reaches one, and then exits. A running [proxy](../docs/proxy.md) does not use it. |
| One member was restored while cut off, and the old cluster served throughout | The restored member exits when the link returns. After an outage of over 2 s, or beside several restored members, the old cluster exits instead. |
| The old members run release 0.4.0 | They do not stop. If they serve, a sole restored member exits, as do those whose flags list them. |

To return to the old cluster, stop the restored members, put the old directories back and start them. Delete `conflict` on each that exits, and start it again.
The restored members then count as replaced. One that is started again exits if it has a peer URL of the old cluster, so empty the others. Revisions fall, so restart all clients.
