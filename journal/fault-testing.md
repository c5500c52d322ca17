# Fault testing on real processes

The simulator replaces the sockets, the goroutines, cluster formation and the gRPC layer. These tests cover those parts.
They were written by someone who had not written the server, from the promises in `docs/guarantees.md`.

## How a history is checked

| Option | Result |
|---|---|
| Only etcd's validator | It needs an empty store at the start, so it cannot check a long run in windows. It models no lease timing. Its search grows with each unknown outcome: 0.1 s for 600 revisions normally, 34 s in a busy run with interrupted compactions. Kept as a second opinion. |
| Only porcupine, by key | It cannot see atomicity across keys, counts, pinned lists or watches. Kept, because it does not rely on revisions. |
| Revisions as the witness (chosen) | The watches deliver a change log. Every revision must be the effect of exactly one request, every response must equal a model at its revision, and revisions must respect real time. No search is needed, and a window hands its state and its unknown outcomes to the next. |

The lease check compares the *send* time of an acknowledged renewal with the time at which a client *saw* the lease
gone. Delay moves both in the safe direction, so a slow machine cannot cause a false alarm.

With the default sizes, a test would write 512 MiB before any state transfer and 256 MiB before any checkpoint.
`--max-log-bytes` and `--segment-bytes` were added so that both happen within seconds.

To test the whole chain, defects were put into the real server. Each failed the first run of one test:

| Defect | Reported as |
|---|---|
| Reads skip the leader's confirmation | Not linearizable; stale response |
| No deduplication of proposals | Write applied twice |
| A proposal that was sent ends with the redirect error | Write applied twice |
| Entries count as synced when appended | Acknowledged write lost |
| Unverified disks count as verified | A leader was elected with a rolled-back member |
| A renewal extends the lease by 0.5 s too little | Lease expired early |

## Bugs in the server

**A member never caught up after all the peers that it knew were replaced.** Found by the random test with race-instrumented
servers (3 members, seed 14, tenth window): a directory was rolled back across two member replacements. The member
followed the new leader, which dials in, and was told to import state. But it chose sources from its own old
configuration, found none, and waited for ever without a log line. Being down during the replacements has the same effect.
The leader now sends its configuration to importing members, and they use it for links, probes and sources until the
cutover. Earlier tests replaced too few members during one absence; a test with a single new member passed because one
old peer remained. Test: `TestMemberCatchesUpAfterAllItsPeersWereReplaced`.

**A wiped first member formed a second cluster and served an empty store.** Found by reading the formation code against
promise 6, then reproduced. kubeadm starts the first member with an `--initial-cluster` that names only itself, and that flag
stays when the cluster grows. Formation asks the other initial members whether a cluster exists, and there were none.
Every earlier test wiped a member that knew its peers. A sole founder now waits 0.6 s, which is longer than the redial
interval, and refuses to start if a member of any cluster dials it. The cost is 0.6 s at the first start of a one-member
cluster. Two alternatives were rejected. The restart marker does not survive the reinstallation that usually comes with a
wipe. Stopping at any later contact would let a forgotten member of an old cluster stop a healthy one. The remaining
limit, a wipe while no peer can dial, is in `docs/internals/consensus.md`. Test: `TestErasedSingleInitialMemberDoesNotFormSecondCluster`.

**A returning member never heard a leader that it did not know.** Found by the random test (3 members, seed 41) minutes after
relaying over cut links was added. The member sent no probes to the unknown leader, so the leader took their link for cut and
relayed through a peer, and the member dropped relayed frames from an unknown source. It now drops only those of removed
members. The existing test of this scenario passed because there the first direct heartbeat came before the route changed.
Test: `TestMemberAcceptsRelayedFramesOfUnknownLeader`.

**A member exited if its disk was full while it joined.** Found by the random test (5 members, seed 52). Only the log writer
retried after `ENOSPC`, and the first writes of a new directory precede it. Earlier tests filled the disk of a running member.
The server now starts the member again every second. Test: `TestMemberJoinsOnceItsDiskHasSpace`.

## Mistakes in the tests

- The partition in `TestWatchSurvivesStateTransfer` missed 1 MiB with a 256 KiB log, and caused no transfer. The transport's
  session survives a partition and delivered the entries in flight, up to 16 MiB. The test now writes 20 MiB.
- A random run hung in the workload: clientv3 did not close the channel of a canceled watch whose only endpoint had
  been removed. The workload now also waits on the context.
- etcd's validator was first given compactions every 300 ms. With those interrupted by faults it took up to 34 s, and one
  run took 150 s in all. Compactions now come between the faults, and the pause has a fixed length; 60 runs on
  oversubscribed CPUs then took 6 to 36 s. No run of either version reported a violation. The random test still
  interrupts compactions.
- The checker treated `too many requests` as an invalid error. Seed 41 got it from a leader capped at 200 KiB/s, below the
  workload's write rate, after writes had queued for a second. That is the documented answer to overload, so it now counts as a
  rejection: the checker requires that the write had no effect, and tests that allow no failed write still fail on it.
- Closed-loop clients with a 1 s timeout nearly stop while one member is paused, so faults met little traffic. Half of the
  shared clients now use 100 ms.

## Checked once, by hand

A real full disk (a 96 MiB tmpfs, filled by another file) under load, at a restart and during a catch-up. The member
reported `disk_full`, quarantined nothing and recovered when space was freed, and the history passed.

## Not covered here

Wall-clock changes, torn writes and real power loss. On one machine, SIGKILL drops unsynced file data, but not
unsynced renames. The simulator's file system drops and tears both.
