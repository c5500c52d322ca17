# Lease checkpoints

## Problem

A new leader restarts every TTL, and handoffs are more frequent here than elections in etcd. Kubernetes attaches Events to leases of one hour that nobody renews,
so with one handoff an hour they never expired. etcd's `LeaseCheckpoint` gate was accepted without effect.

## Choice

With the gate, a lease's timer also fires every 30 s after its last renewal, or after half of a shorter TTL. The leader then logs the elapsed seconds, by the steps of an expiry:
the [lease clock](lease-clock.md), the carrier's [grace](lease-grace.md), a confirmation round, and one bounded command at a time. `kv/lease/checkpoint.go` has the invariants.

| Option (none but the last was built) | Objection |
|---|---|
| etcd's interval of 5 minutes | Handoffs that are more frequent would still keep every lease |
| One logged cluster clock, and the renewal notices for each lease's start | Notices can be lost, so an acknowledged renewal would not count |
| Clear a checkpoint after the renewal is acknowledged | A leader that fails in between leaves a renewed lease with a short TTL |
| Restart the timer when a checkpoint is applied | Adds the commit latency 120 times an hour, and a whole grace period each time |
| **Move the timer's start forward by the logged seconds** | The deadline and the grace stay exact, and each queue feeds only the next one, so it stays in order |

A proposal that timed out can commit after its successor, which may have cleared the checkpoint. The commands of a term are therefore numbered, and an overtaken one is ignored.
A leader without the gate gives every lease its full TTL, but still clears checkpoints, because its successor may have the gate.

## Cost

- A lease of up to 90 s that is renewed at a third of its TTL logs nothing. Any other logs about 15 bytes every 30 s, and its renewal waits for one commit.
- A change of leader adds at most one interval. A restore drops the checkpoints.
- The simulator gives the gate to all processes in a fifth of its seeds, and to some in another fifth.
