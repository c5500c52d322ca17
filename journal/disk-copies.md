# How many disks may come from copies

## Problem

Release 0.4.0 let a majority plus one unverified disk elect a leader, which tolerates one copy. Two copies and two lagging members of five lost an acknowledged
write while the fifth was down ([bug 127](bugs/bug-127-unnoticed-old-disks.md)). The same four disks result from a power loss, so only a declaration can separate the cases.

## Rule

With the limit k, a quorum is a verified majority, or a majority plus k disks that are neither stale nor foreign, or all voters.

| Voters | k = 0 | k = 1 (0.4.0) | any (default) |
|---|---|---|---|
| 3 | 2 | 3 | 3 |
| 4 | 3 | 4 | 4 |
| 5 | 3 | 4 | 5 |
| 7 | 4 | 5 | 7 |

The default therefore costs nothing up to four voters. From five on, one dead machine and two unclean reboots need `accept-unverified-disks`.
So do a power loss beside an empty disk, and a power loss beside a copy from before its machine's last reboot.

## Decisions

**The limit is in the configuration.** It then reaches imports and checkpoints, and an election reads it from the candidate's log. A voter that has a higher limit
refuses a candidate that lacks it, because that log is shorter. A member applies the highest value from its committed entry on. If a lower one applied when appended,
a disk with an overwritten entry would elect by a value that the operator never saw in status; the model finds two leaders in a term. Each member logs its applied index after a configuration, so that it knows
the commit after a power loss ([bug 811](bugs/bug-811-idle-cluster-forgets-commit.md)). A copy from before a rise keeps the earlier value, and no protocol can change that.

**Cluster version 3 has the limit 1.** A member of 0.4.0 would elect by it anyway, and the stricter rule could not be switched off there. The rise to version 4 sets the default.

**A backup has no limit.** It describes the volumes of a deployment, as the membership describes its machines, and a restore replaces both. `--initial-disk-copies` sets it.
Founders with different values refuse to form, because otherwise the first election would decide.

**Two voters lose their exception.** A stale disk counted beside a verified one. That loses a write with no copy at all: A is replaced, the replacement commits with B, B is wiped and A's old
machine returns. No value of k excludes that, so the exception now needs the operator's command. Growth does not need it, because an added voter is a learner until it is promoted.
One window remained: the learner became a voter while its status was verified only in memory, and a crash then made it stale. The leader now waits for that sync.

**"All voters" needs a guard if their number is even.** All four voters share only two members with a majority of five. Two copies from just before the addition of
the fifth, and two lagging members, elected without it. The announcement that guarded two voters now precedes each change away from an even number. An odd number
shares more than a minority with both neighbors, and needs none.

## Rules that would need the operator less often

Let V be the verified members of an election, and let one voter be absent. If V is no majority, the others are one. They may have been verified, have elected a leader
while V was cut off, and have committed; then the present ones among them were replaced by copies. A rule must let a verified majority commit, and the present
members see the same as after plain reboots. So only evidence that a process *ended* helps, from a member that is verified. That is the existing token.

| Idea | Why it was not taken |
|---|---|
| Each disk records that all members stopped cleanly | A copy has that record too. Copies of the stopped cluster would elect beside a dead machine that has later writes. |
| Verified members vouch for a rebooted one that they heard until its crash | It may have run again behind a partition. Only a clock could exclude that. |
| A token at every clean stop | A token replaces the marker, or two disks would be verified. Every rolling upgrade would then depend on the holder, to help the rare case in which a second member fails during a reboot. |
| No second token while the whole cluster stops | It lets four of five restart without the last holder. It also ends the automatic recovery of overlapping reboots beside two stopped members, and a member cannot know which will follow. |
| The cluster excludes a voter that has long been silent | Either a verified majority with that voter can no longer elect, which is worse than etcd, or copies from that time elect without it. `etcdctl member remove` has the same effect, as the operator's decision. |
| Half of an even number, verified, beside one unverified disk | Each half and a copy from the other one are two quorums. |
| A stale disk with data counts among "all voters" | It would lose writes silently in a case in which a member knows that its disk is old. |

These were rejected by reasoning, and not built.

## Checks

The model has each limit, its changes, two copies of five that run beside their originals, and copies of any members that replace theirs. It finds a counterexample for the rule of 0.4.0,
for the exception of two voters, for four voters without the announcement, and for a lower limit before its commit.

Two wrong guesses came from its first runs. Copies of a majority that run *beside* their originals split the cluster under any rule, so the promise for them needs
the originals to be gone. Such copies can also repeat a term, which is harmless only for the same reason.
