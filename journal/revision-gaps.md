# Revision gaps

## Problem

Clients keep revisions: in watches, in compares and in page tokens. A cluster that loses its latest writes gave their revisions to other writes.

- All volumes return from snapshots (bug 127). That looks like a reboot, so nothing was skipped. A stale compare succeeded, and watches missed 50 of 60 events.
- Two recoveries from one copy each added the constant 10^10, and two restores of one backup each added 10^12 (bug 104).
- `accept-unverified-disks` compacted all history and ended every watch, although it usually loses nothing.

The disks cannot say how far the lost history went. Only the wall clock orders two histories that start from equal disks.

## Design

In cluster version 4, the first entry of a leader without a verified majority carries the median of its voters' clocks. Applying it raises
the revision to the microseconds since 2026, and records the skipped interval. No cluster commits a million revisions a second, so that exceeds
every revision of a history that jumped earlier. A client that holds a skipped revision must have it from lost history, and gets `compacted`.
After a real power loss nobody holds one, so nobody relists.

| Question | Choice | Why |
|---|---|---|
| A watch from the first skipped revision | Continues | Its client has seen the last kept revision and no more. |
| The same from a relay | Ends | A relay resumes one revision early, so its client has seen a lost write. The simulator found the exception: after a lost value a relay resumes exactly. Its mark now says which. |
| A watch that waits for a future revision | Ends if a gap then skips its start | A member that has not applied the gap cannot tell it from a resumed one. |
| `Compact` inside a gap | Compacts at the gap's end | Rounding down leaves revisions below the request readable, and a compaction at "compact revision + 1" would never advance. Unrounded, the compact revision would be unreadable. |
| Compacted gaps | Stay listed | A live watch reads compacted history, and must not step through 3 * 10^13 revisions. The 4,097th gap compacts up to the oldest. |
| Auth revision | Rises to at least the new revision | Adding the gap's length alone does not order jumps from different copies. |
| Lease IDs, sessions of request IDs | Unchanged | The server draws 63 random bits for a lease, and a session has a random secret. |

## Wrong clocks

Clocks before 2026 are left out of the median, and the lower median of the others counts. One clock in 2100 then changes nothing. If all are
in 2100, the revision becomes 2.3 * 10^15, and stays ahead of the corrected clock for good. A clock that does not exceed the revision, or is past 2168, needs another rule:

| Rule | Two jumps from one copy | Cost |
|---|---|---|
| Ask the operator | | A wrong clock blocks a sole voter's boot. |
| Add a constant | Collide | |
| Add a random number | Distinct, but unordered half of the time; a watch from the higher one then waits silently | |
| Add the whole clock again | Ordered | 3 * 10^13 for each boot of a machine without a clock battery, so 2^53 after about 280 boots |
| **The next revision that equals the clock modulo 2^36, at least 2^32 ahead** | Ordered, unless a multiple of 19 hours ends between them | At most 7.3 * 10^10 for each jump |

Above 2^52 the period shrinks with the remaining revisions. `TestRevisionStaysExactAfterManyJumps` makes 200,000 of the longest jumps from there, and each still skips a million revisions.

## Restores

Members restore at different times, so they cannot agree on a clock, but the new cluster's first entry can. The restore leaves that request in its state.

- Keeping the constant beside the jump was rejected for backups of version 4. Their revision is near the clock, so 10^12 more is 11 days ahead of it, and a later restore of an older backup would go backwards.
- Older backups keep the constant, because the new cluster may stay in version 3. The first attempt left all bumps to the first entry, and release 0.4.0 could then not open such a cluster's checkpoint. The request is now the parity of the origin, which that release ignores.
- A restore still compacts by default. The file can be another cluster's backup, or an export with entries that never committed. Revisions *below* its last one then have another meaning, and no gap covers them.
- An explicit `--bump-revision N` jumps too. etcd's usual 10^9 is less than the gap of one reboot.
- An operator who returns to the replaced cluster has verified disks, but clients hold the restored cluster's revisions. Its next leader jumps if the reinstatement is later than the last jump.

## What no server can fix

In each row, the members have the same disks, messages and clocks in both histories.

| History with two meanings | History in which the behavior is right |
|---|---|
| Two starts from one copy whose clocks show the same time | One start |
| The lost history jumped with a clock ahead of today's | It never jumped |
| A's copy ends with an entry that never committed. B and C gave its revision to another write, and return from older copies. | A and B committed that entry, a client holds its revision, and B returns from an older copy |
| The first lost write is the revision at which clientv3 resumes a watch that has had no response | A client that has seen the last kept revision resumes after it |
| Memory and markers return with the disks, as from snapshots of running VMs | A pause |

### An entry that only a minority has

Three histories end with the same disks. A's log ends with a write *e* that would get revision *r*, and no disk says whether it committed. B and C lack it. All three then reboot and vote.

| History | Copies | What clients hold |
|---|---|---|
| *Reused*: *e* never committed. B and C gave *r* to another write of the key. | B and C | *r*, for the other write |
| *Acknowledged*: A and B committed *e*. | B | *r*, for *e* |
| *Power loss*: *e* never committed. | None | Nothing |

The members cannot tell them apart, so a rule leaves one state in all three. In that state the key has *e*'s value with the modification revision *r*, has it with another revision, or lacks it.
The first lets the stale compare of *Reused* succeed. The others contradict the response that the client of *Acknowledged* has. So every rule that needs no operator gives a wrong answer, or adds a write:

| Rule | *Reused* | *Acknowledged* | *Power loss* |
|---|---|---|---|
| **Keep *e* at *r*, then jump** | A stale compare succeeds | Right | Right |
| Drop *e* | Right | Loses *e* | Right |
| Jump before *e* | Right | *e* has a second revision. An acknowledged update that compared with *r* now fails, and is lost. A learner that has applied *e* diverges. | Right |
| Keep *e* at *r*, and write its key again after the jump | Right, but for a compare of the creation revision | A write that no client sent | The same |
| Wait for an operator | Right, if the operator knows the history | The same | An outage |

The first is the lesser. It errs only after a majority of the disks has lost acknowledged writes anyway. The second and third lose writes after one copy, which is promised to lose nothing,
and Kubernetes makes every update with such a compare. The last two fail in an ordinary power loss under load.
`faults.TestOneCopyKeepsRevisionsOfWritesThatOnlyOneDiskHas` is *Acknowledged*. `faults.TestRollbackBesideUncommittedWriteFailsStaleCompare` is *Reused*, and an expected failure.

The proof covers every rule of recovery. Two changes of normal operation would make the disks differ, and neither is in the product:

- Every leader that is elected without all voters skips revisions, so B and C never use *r*. Each failover would then leave a gap, where etcd's revisions are consecutive.
- No client sees a write until every voter has it, or a majority has synced that it committed. Recovery could then drop *e*. Each write would wait for the slowest voter or for a second round of syncs.

The first is excluded, because apart from recoveries each revision must change a key. The second was measured with the commit "Prototype a second round of syncs before a write is visible".
Its leader appends an empty entry as the commit record, and publishes a write once a quorum has that entry or every voter has the write. It has no rule of recovery.

`steadykv-bench faults --baseline-fsync` ran the reference rates and value sizes on five members, but with 50,000 keys, 10,000 watches and the lean client, on 12 vCPUs with 0-12% steal.
Each cell has three alternating runs of 8 s, in ms. No write failed, and the CPU per write was 0.40-0.42 ms in all cells.

| Fault | Rounds | Write p50, worst run | Write p99 | Worst second's p99 | Watch p99, worst run |
|---|---|---|---|---|---|
| None | One | 9.7 | 20.0, 17.4, 20.7 | 31.0 | 22.3 |
| None | Two | 13.1 | 22.0, 19.7, 18.9 | 24.3 | 23.3 |
| Stalling leader | One | 9.6 | 16.6, 13.1, 20.2 | 24.3 | 21.2 |
| Stalling leader | Two | 14.2 | 23.6, 20.5, 28.2 | 38.9 | 30.0 |

**It was rejected.** Without a fault the p99 is within the noise. With a stalling disk, which is the main job, no write can take the path of all voters, and the p99 rose by 7-8 ms in each pair, past the goal of 20 ms.
Every write would pay that for a wrong answer that needs a majority of disks from copies, and so follows a loss of acknowledged writes anyway.

A later prototype had the rule of recovery, and showed that the second round only moves the wrong answer. [The proof](bugs/bug-104-recovery-reuses-revisions.md#why-no-fix-closes-it) now covers changes of normal operation too.

[Bug 104](bugs/bug-104-recovery-reuses-revisions.md) has the later trial of the first, and of this idea, which was also removed. Each member could note in its [host record](host-record.md), once per term, where a committed term began. If only data volumes are rolled back, B's record would then prove that *e* never committed,
at no cost to writes. Recovery would have to elect a shorter log over A's, and images of whole machines would remain undetected.

With a wrong clock, each jump adds up to one period. A lost history with two jumps therefore ends above the jump that replaces it, although the clock runs.
With clocks in 1970, three of three random series of rollbacks on real processes left a watch waiting at a future revision.

A compare of a key's `version`, or an inequality, names no lost revision and can still succeed.

## A revision that is ahead of the clock

The design assumed that only a wrong clock puts the revision ahead of it. Bumps do that too ([bug 1203](bugs/bug-1203-restore-lowers-the-revision.md)), so the constant for older backups is gone, and members record such a revision on their hosts.
