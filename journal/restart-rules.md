# Restart and promotion rules

## Problem

Raft assumes that a disk remembers. A member that returns empty or old can vote for a log that lacks a write it once
acknowledged, or help an old leader commit after it voted for a new one. The starting design had three disk states
(verified, unverified, stale) and a promotion entry. Working it out changed three rules.

## Changes to the starting design

**Winning an election does not promote by itself.** The design let four unverified members of five elect a leader and
become promoted by it. But an old disk may have forgotten a vote in a *higher* term. That candidate can still win with
one more vote, while the first leader commits with the old disk and one other. So the winner's first entry names its
voters, and commits only with four of five. This also left a single quorum function for elections, commits,
confirmation rounds and check-quorum. The hole was found by reasoning; the model reproduces it as `PROMOTE_ON_VOTE`.

**Two voters need an exception** (until [0.5.0](disk-copies.md)). "A promotion commits without that member" is impossible with two, so a cluster could
never grow from one voter. Both members are in every quorum, so a stale one may count beside a verified one. That fails
when the other side already uses a configuration of three. Options:

| Option | Result |
|---|---|
| Commit a change under both the old and the new quorum | Rejected: a member that restarts without knowing of the commit waits forever for a removed one |
| No exception while there are learners | Rejected: two voters and a learner could not recover from a wipe |
| Announce the change in an entry that both must store, and suspend the exception | Chosen. A reboot during the change needs the operator. |

**A vote is repeated only to the same incarnation.** A leader with a rolled-back disk can campaign again for the term
that it led, and voters that remember only its ID would elect it twice.

Smaller decisions:

- The operator's acceptance marks disks verified and spreads to members that answer a poll, addressed to their
  incarnation. A special quorum on one member would have worked only on the member with the longest log.
- Incarnations are random and have no order, so the leader does not try to tell old from new. Any change resets that
  member's progress, and the member itself compares its log with the highest index it ever acknowledged in the term.
- A follower never claims a match because an index is committed. After an import it may hold entries that a deposed
  leader lacks, so the leader checks every hint against its own log.

## The model

A model with message queues was not attempted for five members. Campaigns are objects that keep their votes and
acknowledgements, which covers any delay, and members are sorted after each step to merge symmetric states.

Wrong guesses, each shown by a counterexample:

- Letting dead candidates win, and dead leaders of two voters commit, was too coarse. The two-voter exception really
  depends on the leader being alive and in its term.
- "A leader has everything that earlier terms commit" is too strict. A deposed leader can learn that its entry was
  committed by a later one and count it again, while a leader between them lacks it and can never commit. The model
  asserts that committed logs are prefixes of each other.
- "One undetected old disk at a time" is not enough. If a second disk is rolled back after the first was promoted, a
  deposed leader that still counts delayed acknowledgements from both reaches four of five. Closing this needs each
  message to carry the incarnations of all members. We state the limit instead: it takes two undetected rollbacks within
  the lifetime of one message or one paused leader.

With two entries per new leader and three campaigns, the searches for two voters (two faults) and three voters (one fault) were
stopped unfinished at 3 GB each. `docs/internals/consensus.md` lists the finished ones.

## Rules and limits at 0cbe9992

### Differences from Raft

| Area | Rule |
|---|---|
| Commit | An entry commits when it is durable on a quorum. The leader sends before it writes and need not be in that quorum. |
| Apply | Members apply committed entries from memory, ahead of their own disk, until the buffer of unsynced entries is full. |
| Sync | Votes, vote requests and acknowledgements leave only after their sync. Heartbeats never wait for it. |
| Log | Replication reads memory only. A member behind the leader's oldest entry imports state from a peer; meanwhile it votes by its old log and does not campaign. |
| Elections | Pre-vote, check-quorum and stickiness are always on. Heartbeats go out every 20 ms. Timeouts grow by two measured round trips, and late pre-votes count. A member that begins a campaign revokes its pre-votes for others. |
| Leader silence | A quorum replaces a leader after 70 ms without its heartbeats and probes. A member counts only time in which it runs and hears another peer. The timeout rises to three times the longest recent gap (at most 200 ms), doubles with elections in quick succession, and for 5-10 minutes exceeds a silence after which the leader proved alive. Its limit is 1 s, or `--election-timeout` if that is longer. |
| Check-quorum | A leader that hears only a minority steps down after 250 ms. One that hears nobody stops sending then, or after 2 s however long the measured round trip is, but keeps its term for 2 s, so an outage of all links causes no election. |
| Declining | A degraded member, or one with a stalled disk, waits 800 ms without a leader before it campaigns. A leader that stepped down for lack of progress waits 1.2 s, until the next commit. |
| Self-demotion | If healthy peers form a quorum by themselves, the leader hands off when its unsynced buffer is half full behind a stalled disk, when a nearly full disk has kept it from appending for 100 ms (1 s if the others have little room too, or within 10 minutes of such a handoff), or when for 400 ms nothing has committed and no voter has received a part of the next entries. A degraded peer counts as healthy once it has waited 800 ms for entries with nothing to sync, or for the commit of one that it has synced. A leader that steps down says so, and the election starts within 50 ms. |
| Handoff | The leader stops appending and repeats a datagram to the successor, which polls the voters. They freeze their logs and send it any entries that it lacks. Up to three successors get 100 ms each, plus four of the quorum's sync times of at most 1 s; then a requested handoff is abandoned and the leader resumes. If those syncs take over 25 ms, a successor whose disk seems stalled may first sync its entries. |
| Reads and renewals | A batch shares one confirmation round, valid only after a commit in the leader's term. No clock is involved. |
| Membership | One voter changes at a time, in effect when appended. An added voter is a learner, though not in the API, until it has caught up. A change of the voters is refused unless a quorum of the resulting ones syncs an entry first. A request takes effect at most once, and never after its refusal. A removed leader hands off. |

### Restarts

Each process start has a random *incarnation*. A restarted member only redirects or forwards calls, and takes no handoff until it is
*promoted*: once it is within 1 s of the commit index, the leader appends a configuration entry that names its incarnation. The quorum is
always computed over all configured voters.

| Disk | When | What it counts for before promotion |
|---|---|---|
| Verified | It matches its restart marker (a process restart), or a peer has redeemed its token | Everything, as in Raft |
| Unverified | No marker matches (a reboot, or a volume that has run elsewhere) | Only in a quorum of all voters, or of a majority and as many more as [`disk-copies`](../docs/operations.md#disk-copies) |
| Stale | Empty, corrupt, behind its marker, or behind what the leader saw it acknowledge | Nothing |
| Foreign | The counting member's latest configuration names another disk of that member | Nothing, even if it was promoted once |

- One quorum rule serves elections, commits, confirmation rounds and check-quorum. A promotion therefore commits on a
  majority of complete disks, which cancels any vote or acknowledgement that the member forgot. A new leader's first entry promotes its voters.
  Without a verified majority, that entry also [skips revisions](../docs/operations.md#revision-gaps), by the median of its voters' clocks.
  A leader therefore steps down if a majority returns to it with unverified disks.
- An election that needs unverified disks waits up to 50 ms for every voter, and fails if one has committed beyond the candidate's log.
- While a voter is unverified, a leader votes without the entries of its term that it has not committed. A successor then needs no backlog from a faulty one.
  A leader whose commits need unverified disks steps down once an entry has waited for 10 election timeouts.
- The status is synced before any other write. A promotion verifies a disk once that entry is committed and on it.
- **Generations** tell a member's disks apart. An unverified or stale disk adds a random one to its list before it
  votes or follows, and a promotion names the newest. A disk whose list lacks the named one is foreign. The leader makes it stale, and
  promotes it only once the named disk is silent.
- **Tokens.** If the other verified voters with working disks are no majority, a member that stops cleanly has one of them sync a random token,
  and stores it in place of its marker. At the next start the holder, if verified, confirms it once. That needs no leader.
- **`disk-copies`** is part of the configuration, and is 1 at cluster version 3. A member applies the highest value from its committed entry on.
- A change away from an **even number of voters** is first announced in an entry. From then until the change commits, and until a change to an even number commits,
  unverified disks are no quorum merely because all voters answer. A power loss during such a change can need the operator.
- With **two voters**, a stale disk leaves no quorum. It counts beside the other one only after the operator's command. A learner becomes a voter only once it has synced that it is verified.
- [Some states](../docs/runbooks.md#steadykvnoleader) look exactly like a lost write, and need the operator. A member whose disk hangs
  does not count as up: a leader that it keeps in office asks for the operator after 2 s without a commit. If three
  leaders in a row end without a commit, each voter with an unverified disk asks, although the cause can also lie elsewhere.
- An importing member votes for no log that ends before the state that it has received. If every majority needs it, status asks for more members or a restore.
- An accepted disk counts only until its promotion or its process ends. If an election needs one, only the longest log of a running voter that is not importing can win, in a term of at least the Unix time in microseconds. If that member fails, repeat the command, unless the others are a quorum without it: then its effect ends.
  The winner appends no request before its first commit, so a member that has its earlier log may replace it until then. A member whose committed log or unfinished import
  conflicts with the leader's gets no read index, stops, and keeps its files. The configuration records up to 65 such elections for that comparison, by which an importer also rejects a source.
  Once three leaders have ended without a commit, entries that their own leaders report as uncommitted do not make a log longer.
- In a [migration](../docs/upgrade.md#from-020-or-030), the first leader's first entry raises the cluster version, so no request runs under the old one.
  A disk of version 1 has no generation, and starts unverified. A member ignores every peer that is limited to a version below 3.

Limits:

- Any number of disks may be wiped, moved or replaced. By default, copies lose no write while they are fewer than a majority of the voters, now and at the time of each copy.
  If more copies replace their originals and the voters are unchanged, only the writes that no remaining disk has are lost.
- No marker or memory may be restored with its disk, as by a snapshot of a running VM.
- After a power loss, a copy from before its machine's last reboot is foreign, so the members need the operator although all answer.
- A founder whose flags list no later member serves an empty or old store if it has lost its [host record](../docs/operations.md#replacing-a-member) too, until a peer dials it.
- If the only member that reaches a quorum has an outdated log, no leader is elected until another link recovers.
- After the operator accepts disks, a member that alone has the longest log and cannot send entries blocks the others.
  Its status [asks for the operator](../docs/runbooks.md#steadykvnoleader).

### Power loss

Start the members. After a reboot, a member cannot [prove that its disk is current](../docs/internals/consensus.md#restarts). An election needs a majority that can, or all voters.

| Members that are up | Recovery |
|---|---|
| All voters, after a power loss or with moved volumes | Automatic |
| A majority that has not rebooted, and needs no token | Automatic |
| A bare majority, after clean reboots of some of them while the others were already down | Automatic |
| Not all voters, after unclean reboots, after all of them rebooted, or if the others failed during a reboot | Operator |
| Not all voters, if the token of a clean stop is unusable: its holder is down or unverified, as when all stop in turn and the last one stays down, the stop was killed, or its member started twice before redeeming it | Operator |
| A majority has data, but a quorum would need empty disks, older copies or replaced machines. One of two voters is empty. | Operator |

In the last three cases, status and the alert `SteadykvDisksNeedAcceptance` name the command. Prefer to start more members, and remove a
voter that is gone for good, so that the next power loss does not wait for it. Otherwise, with every running member in the endpoints:

```sh
steadykv member accept-unverified-disks
```

It returns once there is a leader. If a data directory is an older one, such as a volume snapshot, the writes that no
running voter has are lost. A member that returns with them answers no read, stops and keeps its files, if it had recorded one as committed.

The command fails while a member is still loading, while an endpoint accepts connections without answering, and while the member with
the longest log cannot lead, as with a hung or full disk. Repair that member; stopping it gives up the writes that only it has. The command
asks the voters that are not in the endpoints at their advertised client URLs, and treats them alike. One to which it cannot connect counts
as stopped, as does an address at which another program answers. If a hung machine cannot be stopped, omit it from the endpoints and pass `--ignore-members NAME`.

`--ignore-members` does not cover such a voter while its peers hear it, because they would pass the command on. If it cannot be stopped, block its peer traffic first.

#### Revision gaps

No member can tell a power loss from a rollback of all volumes. So after that command, and after any election without a majority of verified disks,
the revision jumps to the microseconds since 2026, about 3 × 10^13 for each year. A reboot of the only voter counts too.

The history stays, and watches continue. A client that has seen a lost write holds a skipped revision: its compare fails, and its watch or read ends as compacted.
A compaction at a skipped revision compacts everything before the jump, so do not compute one by subtraction; `--auto-compaction-mode=revision` counts only real revisions.

A wrong clock never blocks the jump, and revisions stay below 2^53. If most voters' clocks are wrong now, or an earlier jump used a time that is still in the future, the
revision can end up below a lost one. A write that never committed, at the end of a former leader's log, can also get a lost revision. Restart the clients after such a rollback.
In cluster version 3, and so with copies from before the rise, only the command jumps, and it ends every watch. The `LAG` of status includes skipped revisions.
