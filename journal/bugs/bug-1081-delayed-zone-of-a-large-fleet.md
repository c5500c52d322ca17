# Bug 1081: a delayed zone fails the writes of 100,000 agents (reduced, open)

- **Found by** a model [on separate machines](../replica-fleet.md#second-series), after the fix of [bug 932](bug-932-clients-of-a-slow-zone.md). The leader's zone delayed all that it sent by 200 ms.
- **Effect.** 13% of the writes failed in the first 15 s, 2,734 watch streams counted as hung for a time, and the shared key took up to 19 s. No lease or event was lost, and no answer was wrong. With 50,000 agents and a followers' zone, 32 writes failed.
- **Evidence.** Another member led within a second. All 12 replicas of the zone became unavailable, and seven stayed so: they received 7-20 MB/s of the 21 that committed. The clients dialed 161,000 times, as in [bug 1080](bug-1080-fleet-sustains-overload.md).
- **Causes.** A backlog from the disk had a window of 4 MiB for any round trip. Replicas left each source while its link's window grew, and displaced those of the healthy zones from the voters.
  [Bug 1850](bug-1850-replica-window-shrinks-for-its-sources.md) probably rejected many of the writes.
- **Reduced** by [three rules of the feed](../replica-feed-bounds.md#a-delayed-zone). 50,000 agents failed no write, and 100,000 failed 53 and 512 in two runs.
- **Open.** Those failures, and 8% of the writes when one of the three remaining voters had over 50% steal. See [the runs](../replica-fleet.md#third-series).
- **Tests.** `raft.TestDiskStreamOutpacesTheCommitsOnALongLink`, `TestDistantLearnerKeepsItsSourceWhileTheWindowOfItsLinkGrows` and `TestDistantSubscribersDisplaceNoNearOnes` fail without the changes.
- **Expected failure.** `sim.TestDelayedZoneDelaysNoWriteAtLearnersForLong`: with 200 ms on all that one zone sends, write p99 at 40 replicas is 1.26-1.43 s in three seeds, and they change their sources 72-85 times in 4 s.
  The simulator has no agents, so the failed writes need [the fleet's commands](../replica-fleet.md#commands) on dozens of machines.
