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
stopped unfinished at 3 GB each. `docs/consensus.md` lists the finished ones.
