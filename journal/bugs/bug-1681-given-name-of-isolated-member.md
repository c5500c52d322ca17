# Bug 1681: a client whose only given name leads to an isolated, restarted member refuses the majority (partly fixed)

**Found by** a model tester who checked the fix of bug 1561. Release 0.5.0 does not have it.

**Symptom.** One of three members restarted without its peer link. A new proxy was given one name of it that is not its advertised URL. Every put failed until the link was repaired.

**Cause.** The new process has heard no peer, and no peer has heard it, so no advertised URL can have a proof.

**Fix.** A member's [history of processes](../proof-for-each-connection.md) outlasts its restart, so the isolated member still knows its peers.

**What remains.** The history ends with a reboot. If the given member, or every other one, has rebooted since the cut, a client that knows only that member refuses the others until the cut ends, whether its URL is advertised or not.
The rebooted side then has nothing but its disks, so a copy of those disks gives the client the same responses. To accept them would send acknowledged writes to such a copy (bug 1680), which is worse than this outage.
A stock client with that one endpoint fails too. **Workaround:** give several members, and keep them current.

A model tester showed that it needs no cut. After a power loss of all members, 10 of 10 clients whose given member had been replaced completed no call (2 runs, observed for 20 s); those of 0.5.0 recovered in 0.4 s.
That lasts until they get current URLs. By the code, a URL is also refused if its member and the known ones have heard no process in common, because one is a replica or has dropped it from its 64 latest.

A later review, by reading, found no rule that only deletes code: without the proof, bugs 1561 and 1680 lose writes again. It also judged these:

| Proof that outlasts a reboot | Reason |
|---|---|
| The client's session, or its highest revision | A copy that was taken after the client's last write has both. |
| A history in `--host-record-dir` that is bound to the machine's UUID or MAC address | Only root reads the UUID, a pod has neither, and a clone can keep the address. |

**Left to try.** The second row shows only that such a history does not help everywhere. Where a machine has a readable identity that a clone does not keep, it would outlast a reboot. Nothing was built.

**Tests.** `failover_test.TestNewClientWithANameOfARestartedIsolatedVoterUsesItsPeers` fails without the fix. `hedging.TestGivenNameOfAnIsolatedMemberLeadsToTheMajority` has the reboot, and is expected to fail.
So is each case of `TestGivenAdvertisedURLLeadsToMembersWithoutACommonIncarnation`, which the second fix of bug 1680 had removed. Its case of 0.5.0 is [bug 1882](bug-1882-rollback-cuts-off-clients.md).
