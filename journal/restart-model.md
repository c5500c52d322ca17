# One model of the restart rules

## Problem

The Spin model found no violation, yet a replaced machine that returned lost an acknowledged write on real processes.
In that model a member had one disk, and a wipe overwrote it. The fault could not be expressed, so the model checked an
assumption that nobody had written down. It also had fixed voters, so it did not cover the guards of the two-voter exception.

## Choice

The new model gives each member up to three disks that all keep running. It is Go with its own search, because the
Promela needed hand-packed bit fields and sorting to merge symmetric states, and its counterexamples were neither
shortest nor readable. Extending the Promela was not tried. A state's hash is the sum of its members' hashes, which
merges permutations without a sort. Only 64-bit hashes are stored, so a collision could hide a state.

Unsynced state is a second copy of each disk's record. A step that sends a message syncs first, other steps change only
memory, and a crash drops it. That multiplies the states, so only some cases enable it.

## What the model changed in the design

The first two were found by reasoning while writing the steps, and then reproduced. The search found the third.

| Rule as designed | Counterexample | Now |
|---|---|---|
| A disk that is foreign to the leader's committed configuration becomes stale | A disk trims its list when its promotion commits. A new leader does not know of that commit yet, and makes the intact disk stale. After a power loss, no leader can then be elected. | Only after a commit in the leader's term, and only if the latest configuration agrees |
| The operator's command makes each reachable disk count as verified | Of three reachable disks, the two old ones are a majority. They elect each other and overwrite the third. | Every reachable log is compared |
| Two voters do not tolerate a replaced machine beside an empty disk | Nor beside an undetected old copy: both disks are old, and neither can know | The assumption includes it |

## Wrong guesses

- "A disk must have its promotion on disk before it is verified" was expected to have a counterexample. There was none in
  4.9 million states (three voters, one replacement, exhaustive), nor in 600,000 walks with two faults and a voter
  change. The likely reason is that the promotion is already on a quorum without that disk. The rule stays, with no weakened case.
- Letting any member campaign is harmless with three or more voters. With two it gave two leaders in a term, because the
  exception relies on the candidate being one of them. With one or two voters, the model ties each campaign to its process.
- "After the operator's command, the accepted disks can always elect a leader" is false. A delayed report can promote a
  lost disk, and the operator is needed again. The invariant covers only the first election.

## Cost

Four counterexamples took 11 to 44 s each to find. Their cases now name the first steps, and the search continues from
there in about a second or less. `model/check quick` has 66 cases, 38 of them weakened rules, and took 48 s on two cores of a busy
machine. The largest exhaustive searches of `model/check full`, each with one election and three entries, found no violation:

| Voters | Faults | States | Seconds |
|---|---|---|---|
| 5 | One copy and one token | 74,463,381 | 307 |
| 5 | Two replacements | 55,444,706 | 239 |
| 3 | Any two | 33,206,289 | 90 |
| 2 | Any two | 17,217,851 | 34 |
| 3 | Any one, with unsynced state and imports | 10,197,251 | 34 |

## Rules and limits at 0cbe9992

### Checks

| Command | What it runs |
|---|---|
| `go test ./internal/consensus/raft` | Scripted scenarios and 280 seeds of random faults |
| `go test ./internal/consensus/raft -run Random -timeout 1h -seeds 50000` | Crashes, power loss, wipes, rollbacks of several disks, pauses, partitions, loss, reordering, handoffs, imports, and changes of the members and of `disk-copies`, starting from 1, 2, 3 and 5 voters |
| `model/check quick [PATTERN]` | The model with small bounds, and every weakened rule. `PATTERN` selects cases and prints their traces. |
| `model/check full` | Also the large bounds |

`model/` is an explicit-state model of the restart rules, with arbitrarily delayed messages: generations, tokens, one to
five voters and their changes, `disk-copies` and its changes, unsynced state, imports and the operator's command. It asserts that a term has one leader,
that committed logs never diverge, and that the members that must recover by themselves can elect a leader. After the operator's command,
it asserts that the recovery entries exclude exactly the imports and [learners](../docs/replicas.md) that hold abandoned writes, and that an importer without a leader accepts a source with every committed entry. Each weakened
rule, and each exceeded assumption, must yield a counterexample.

`model/cases.go` has the bounds. Searches are exhaustive up to two faults, three restored copies or two elections, and sampled up to five faults
and three elections. The model shares no code with `internal/consensus/raft`. It leaves out timers, handoffs, confirmation rounds,
the contents of markers, health, formation and the rise of the version.
