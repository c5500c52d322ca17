# One type per protocol in the Raft core, and shared steps

## Problem

`raft.Core` had 232 methods in 31 files, and each could change any field. Elections, recovery, replication and
handoffs called each other in cycles, so no rule could be read by itself.

## Options

- **Types that point back to `Core`.** The method counts fall, and the cycles remain. Not built.
- **Types that take all shared state as arguments.** Most rules read the clock, the log, the peers and the term,
  so most methods would get four parameters. Not built.
- **Types with their own state and dependencies without cycles, above one shared `memberState`.** Chosen.

The cycles were removed as follows:

| Cycle | Change |
|---|---|
| The leader's tick and the handoff called `resign` | They return the reason. The `elector` makes all transitions of terms and roles |
| Followers and the leader raised the commit index, which can remove a member | `Core` does that |
| Every message carries flags of the follower, the subscriber and the elector | Those fields are in `memberState`, which `outbox` reads |
| Recovery reads the open poll, and quorums read the operator's command | Each has a pointer to that one struct, which it only reads |

`Core` now has 65 methods, 47 of them exported. `elector` has 42, and the others at most 21.
Fields are still visible throughout the package: `Core` sets some when it follows a leader or finishes an import.

## Checks

- 600 simulator seeds gave the same digests, which cover the schedule and every message, and the same counters.
- `BenchmarkCommit`, five alternating runs on a busy machine: the median was 7.17 µs before (6.46 to 7.75) and
  7.03 µs after (6.57 to 7.50), with 11 allocations in both.

## The member's steps in the simulator

Package `node/worker` has the steps between the replica and the storage, which the simulator had copied. Two copies had diverged:

- The simulator's fed learners reported state hashes. Real ones only compare them.
- After a failed write of the recovery entries, the simulator assumed the file's old content. A member assumes nothing.

With both differences put back, 200 seeds gave the earlier digests. Without them, 48 runs differ, and all pass.

The simulator still has its own formation, `snapshot.Client` and loops. Formation derives member IDs from hashes and
polls sockets with the wall clock, while the simulator numbers its hosts. Sharing it needs a step function in `member/forming.go` first.
