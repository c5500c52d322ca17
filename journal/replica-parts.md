# The applier, the API's interfaces and the parts of a Replica

## Problem

`Replica` had 173 methods, each of which could reach every field. The apply loop was among them, so a learner without a
`raft.Core` could not use it. The etcd services called the concrete `Member`, so a read replica had nothing to implement.

## Decisions

- **`apply.Applier`** takes committed entries from a feeder and knows nothing of consensus. A waiter is an interface with one
  method. A type parameter would avoid the one type assertion in `queries.failIf`, but would put an unexported type of `replica`
  into the signature that `member` and the simulator call.
- **`Reader`, `Proposer`, `Leases` and `Admin`** have 22 methods together. `Reader.Machine` stays: the services use the store, leases, auth
  state, alarms, sessions and backups of the machine, and a read replica has the same concrete type. An interface over those would only repeat `state.Machine`.
  Dispatch, forwarding, probes and token sharing keep the concrete member, because what they need from a read replica is not known yet.
- **The parts of `Replica`** share one `stepState`, and have pointers only to the parts that they use. A pointer back to the `Replica` would have
  lowered the count of methods without hiding anything. `Replica` now has 89 methods, and 4 of the embedded `stepState`.

None of the alternatives was built.

## Checks

Simulator seeds 1 to 300 have the same digests and counters before and after. One run of them made 59.54 million
allocations before and 59.56 million after. Escape analysis of `api` shows no new allocation in a call. Throughput was not measured.
