# Lease grace

## Problem

A frozen or starved member holds its clients' keepalive streams, and their leases expired although the clients had renewed in time: 211 leases in one freeze with 1,000 to 3,000 agents.

## Choice

The *carrier* of a lease is the member that received its last renewal. Time in which the carrier is silent, starved, lagging, drained for a fault or has a link fault does not count, up to one TTL.
A disk fault gives no grace, because a renewal does not wait for the disk. A lease that was never renewed has no carrier.

| Option | Result |
|---|---|
| Restart a due lease whose carrier is degraded now (the first prototype) | Gives nothing to a lease whose carrier has just recovered, and a whole period for a short fault |
| A heap of deferred leases | Not built. A lease that is due just after the onset returns to it at every tick. |
| **One queue for each TTL and carrier** | A carrier's unhealthy time grows no faster than the clock, so each queue stays in order |

With 400,000 leases a renewal takes 0.6 µs, or 0.9 µs if its carrier changes, and a change of health 1.2 µs for 20 carriers (`BenchmarkLeases`, on a busy machine). A lease needs 16 more bytes.

## The carrier may be the leader

Its successor did not know who had carried a lease, so a lease of 5 s on a frozen leader ended after 5.4 s instead of 10 s.

- Grace for every lease whose carrier is unknown would keep each abandoned lock for another TTL after any crash of a leader. It was not built.
- Notices only for a changed carrier would cost nothing in a steady state, but a restarted follower would never learn the others.
- **The leader sends the voters 16 bytes for each renewal, once a tick.** At 200,000 leases and 20,000 renewals a second that is 320 KB/s for each. A lost notice costs only grace.
  The notices also tell a new leader which leases are overdue, which [limits the handoffs for a moving delay](zones.md#a-delay-that-moves).

## Limits

- Grace begins with the verdict, 0.4 s after a freeze.
- clientv3 closes a keepalive channel after one TTL without an answer, whatever the server decides. Grace helps a client that renews again.
- Below cluster version 4 there are no notices, so a leader change ends the grace of earlier renewals.
