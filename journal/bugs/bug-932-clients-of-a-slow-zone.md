# Bug 932: a large fleet's clients fail calls in a delayed zone (fixed)

- **Found by** a model, in one run of 50,000 agents [on separate machines](../replica-fleet.md). The voters and replicas of one zone delayed all that they sent by 200 ms.
- **Effect.** The clients that prefer that zone failed up to a third of their writes, and some still did after 20 s. The others failed none. The run ended before its check of watches and leases did.
- **Cause.** Both connections of a client were in its zone, so no comparison showed the fault, and a quiet client of a large fleet makes no urgent dial.
  Why those writes failed, instead of only being slow, was not found.
- **Fix.** [The second connection is in another zone](../slow-zone-clients.md), and a faulty zone has one backoff.
- **Afterwards.** Three runs on separate machines ended their checks under the delay, and lost no event or lease. Writes [still fail](bug-1081-delayed-zone-of-a-large-fleet.md) with 100,000 agents.
- **Perhaps related.** Thousands of clients on a machine with 60% steal kept it starved with their dials.
- **Test.** `hedging.TestQuietClientsMaskAFaultyZoneAndReturn` and `failover.TestQuietClientLeavesADelayedZoneAndReturns` fail without the fix.

## Attempts on one machine, before the fix

A model ran five voters (2+2+1), two replicas in each zone with 2,000 idle watch streams each, and 40 clients of the Go package that prefer the leader's zone.
Each client paused 2 s between writes, with a timeout of 5 s, and watched the writes of all 40. For 20 s the zone's members delayed their peer traffic by 200 ms (`LinkFault.Delay`),
and the clients' dialer delayed their responses as much. Every watch was compared, event by event, with the stored keys, and those with the acknowledged writes. Each row is one run.

| Other load | Cap on the zone's peer links | Failed writes | Slowest write | Clients leave the zone |
|---|---|---|---|---|
| None | None | 0 of 420 | 0.81 s | Unclear: only 21 had reached it. Its share of the writes fell from 49% to 6%. |
| 10,000 writes/s of 600 B | None | 0 of 350 | 0.82 s | None |
| 10,000 writes/s of 2,400 B | None | 0 of 350 | 0.83 s | None |
| The same | 8 MiB/s | 0 of 357 | 1.00 s | About a tenth of the writes, after 14 s |
| The same, with random values | 2 MiB/s | 0 of 398 | 2.43 s | All, within 2 s |

No event was lost, repeated or out of order, and every watch was complete within 0.15 s of the final read, with the fault still active.

- **Reproduced.** Under delay alone, quiet clients stay in the zone, and their writes take up to 0.8 s, which is four times the delay.
- **Not reproduced.** The failed writes and the unfinished check. So these runs do not exclude lost events in the original run.
- **Not covered.** TLS, leases, compaction, thousands of clients on a replica, and a delay below TCP, which also slows handshakes and limits a connection to one window per round trip.
  `steadykv-bench fleet --replicas 6 --windows delay-out=200ms:leader-zone` ran on loopback, and refused that fault because it needs network namespaces.
