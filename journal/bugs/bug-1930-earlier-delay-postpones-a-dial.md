# Bug 1930: after a short delay of its link, a client left two hung members only after up to 9 s (fixed)

**Found by** a model tester, on real processes, as a regression of [the backoff from a shared delay](../shared-delay.md). No release has it.

**Symptom.** The link of 32 quiet clients dropped its packets for 0.5 s. 3 s later both of their members froze. Calls timed out after 5 s, and half of the leases with a TTL of 5 s expired. At 89e5b5f4 calls took 1.2 s.

**Cause.** One pair of late pings raised the estimate of the shared delay to its limit, and only time lowered it, by half every 10 s. The stall timeout grew by 4 times the estimate, and the only useful dial waited for up to 32 times.

**Fix.**

- `checkSharedDelay` pings one member at a time, at intervals that double from at most 1 s to 10 s. If the responses are prompt, the estimate ends, and so do the penalties that it explains. For 10 s more, the client still spares the voters and makes no optional move.
- If both members are silent for 1 s before that, the client dials without the backoff, with a short limit on the socket. The backoff applies after three slow sockets.

| Both members freeze | Slowest range read before | After | 89e5b5f4 |
|---|---|---|---|
| 3 s after 1.5 s of delay | timeout | 1.2 s | 1.2 s |
| 3 s after 3 s of loss, 4,000 streams a member | timeout | 1.2 s | had left during the loss |
| 0.3 s after 1.5 s of loss, 4,000 streams a member | timeout with only the first rule | 2.9 s | 0.4 s |
| 0.3 s after 1.5 s of delay | timeout with only the first rule | 2.7 s | 1.2 s |

These are single runs of eight clients, and no lease expired after the fix. **In the last row, 7 of 8 clients still had a put time out after 5 s.** At 89e5b5f4 those took 4.9 s, probably because the delay had raised the usual latency of a write.

**Cost.** In the scaled overload of bug 1080 (2,400 agents, 15,200 writes, busy CPUs):

| | Runs | Failed writes | Pings | Dials |
|---|---|---|---|---|
| Before | 3 | 2,996-3,200 | 15,000-16,000 | 3,800-4,000 |
| An early form of the first rule | 1 | 3,599 | 25,000 | 4,300 |
| Both rules | 2 | 4,050, 4,517 | 22,000, 25,000 | 7,700, 9,000 |
| Both, with two slow sockets | 1 | 3,712 | 23,000 | 6,400 |
| 89e5b5f4 | 2 | 1,940, 7,314 | 68,000, 75,000 | 10,500, 11,200 |

Probes, stream moves and the voters' packets stayed near their earlier level, and each run was recovering at its end, 1-2 s later than before. The fix was not measured with 200,000 agents.

| Rejected | Reason |
|---|---|
| Ping both members in each check | 13,248 pings in `TestFleetAddsLittleToASaturatedNetwork`, against about 8,500. |
| Lift the penalties after any shared delay | Two members without a quorum answer pings, and got calls again. |
| End the delay on prompt redirects | A whole cluster without a quorum sends those. |
| Two slow sockets | One of that test's 500 clients dialed a voter. That can happen with any number, if a handshake outlasts `dialStagger` while both members are silent. |

**Tests.** `TestFleetLeavesFrozenMembersAfterASharedDelay` and `TestSilentMembersCauseFewDialsBeforeTheDialBackoff` in `hedging` fail without the fix.
