# Telling a member's disks apart

## Problem

The [first restart rules](restart-rules.md) asked only whether a disk matched the marker on its own machine.

- **Too weak.** A replaced machine that returned, or kept running, had a disk and a marker that matched. With one lagging
  member it elected a leader that lacked acknowledged writes, and the conflict was not even logged.
- **Too strict.** With one of three members dead, a clean reboot needed the operator. Volumes that had run on other hosts
  all became stale, status named no command, and `accept-unverified-disks` printed "accepted" and changed nothing.

The earlier tests missed this because the model, the core's random test and the simulator all gave a member one disk and
one marker. A wipe destroyed the old disk, and a rollback never restored the marker with it. Once the core's random test
kept replaced machines, it lost a write in 2 of 3,000 seeds. Both were held at cluster version 1, which has the old rules.

## Options

`docs/internals/consensus.md` has the rules, and the model has counterexamples for weaker forms.

| Question | Rejected | Chosen |
|---|---|---|
| What identifies a disk? | An ID per directory: a copy shares it | A list of random generations, of which a promotion names the newest |
| Who finds a disk foreign? | The member, from a heartbeat: after a power loss a leader's committed configuration lags, and intact disks would all become stale | The leader, from both its committed and its latest configuration. The message names the list that it judged. |
| Is an empty disk of two voters foreign? | Yes: a wiped one could never recover | A stale disk is stale whatever its list |
| Who draws a token? | The stopping member: a delayed request would restore a redeemed token | The holder |
| How long does an accepted old disk count? | For good: a command on a minority would leave a trusted old disk behind | In memory, until its promotion, and only if status asked for it |
| Who wins among old disks? | Any majority: two old copies outvote a current, reachable member | The longest reachable log, in a term that no lost run has used |
| When does a conflict stop a member? | Always: a deposed leader can lack an entry that an importer has | Once the leader has committed its own entry there |

The marker kept 0.2.0's layout and got the term and commit index after it, so neither an upgrade nor a rollback counts as a reboot.

## Wrong guesses

| Guess | Shown by | Fix |
|---|---|---|
| A disk can draw at every start, and drop the middle of a list of 16 | 2 of 16,000 simulator seeds: reboots without a leader dropped a generation that an uncommitted promotion named, so intact disks were foreign | Draw just before the first vote or leader contact. No earlier generation can be named. |
| Unverified disks need no comparison of logs, since the operator asserts that none is old | 1 of 40,000 core seeds: one was old, and elected a lagging member beside a current one | The longest log gets 10 election timeouts to win |
| A poll finds every longer log | 1 of 40,000 core seeds: a stale disk had caught up only to a time when it was the sole voter | A longer log that polls the member also counts |
| A member can tell which kind of acceptance it needs | A comparison with the model: a copy cannot see that it is foreign | It takes the verdict of a peer with a longer log |
| Status may count disks that are already accepted | The simulator: after one of two restarted, status named nothing for 10 s | Status ignores the acceptance |

Of 25 weakened rules that were planted in the core, its tests first noticed 18. The other seven got tests.

## Cost

A foreign copy counts for nothing, where 0.2.0 counted it as unverified. Three members after a power loss, or two voters,
therefore need the operator if one disk is a copy from before its last reboot. A member that stopped with a token depends on the
holder even after a mere process restart.
