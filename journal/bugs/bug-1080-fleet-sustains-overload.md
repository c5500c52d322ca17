# Bug 1080: the probes and dials of 200,000 agents sustain an overload (reduced, open)

- **Found by** a model, in two runs of two [on separate machines](../replica-fleet.md#second-series) whose network carries about 110,000 packets a second for each.
- **Effect.** Within 3 s of the start of 75,000 writes/s, the replicas' networks were saturated. 5 s later the clients also dialed the voters, leaders changed at least five times, and no write succeeded. The runs were stopped before their checks.
- **Evidence.** A replica had answered or dropped 220,000-430,000 reads since its start, against about 15,000 of the workload. The voters had over 22,000 sockets each.
- **Probable cause.** A quiet client probes a suspect member four times a second, however rarely it calls, and dials within a second once both are suspect. It prefers a voter to a replica in a zone with a suspect member.
- **Tried.** 39fc6b40 slowed both by the member's number of streams, and spared the voters. The leader stayed, and a third of one generator's writes succeeded, but the reads did not fall.
  It also failed `failover.TestQuietClientLeavesADelayedZoneAndReturns`, so 8d1bfe49 removed it. The probes of idle streams and the copies of calls were not counted apart.
- **Reduced.** It was reproduced on one machine. Clients now [back off from a delay that their members share](../shared-delay.md), which cuts their dials and probes to a third, and their pings to a quarter.
- **Open.** 200,000 agents [still fail writes](../replica-fleet.md#third-series) on such machines, now in the replicas' feed. A capped network on one machine still needs over 10 s to recover.
- **Tests.** `hedging.TestFleetAddsLittleToASaturatedNetwork`, `TestFleetKeepsAMemberThatRedirectsBriefly` and `upstream.TestPingsForAnUnansweredRenewalBackOff` fail without the changes.
- **Expected failure.** `sim.TestStarvedSourcesDelayNoWriteAtLearnersForLong` shows that the feed's sources are chosen by their IDs, whatever their steal. With 70% steal on the 10 lowest of 40 replicas, write p99 at the replicas is 0.85-1.32 s in three seeds.
  On the 10 highest it is 0.33-0.43 s. The simulator has no agents and no packet limit, so failed writes and the slow recovery need [the fleet's commands](../replica-fleet.md#commands) on dozens of machines.
