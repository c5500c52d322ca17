# Bug 1681: a client whose only given name leads to an isolated, restarted member refuses the majority (partly fixed)

**Found by** a model tester who checked the fix of bug 1561. Release 0.5.0 does not have it.

**Symptom.** One of three members restarted without its peer link. A new proxy was given one name of it that is not its advertised URL. Every put failed until the link was repaired.

**Cause.** The new process has heard no peer, and no peer has heard it, so no advertised URL can have a proof.

**Fix.** A member's [history of processes](../proof-for-each-connection.md) outlasts its restart, so the isolated member still knows its peers.

**What remains.** The history ends with a reboot. If the given member, or every other one, has rebooted since the cut, a client that knows only that member refuses the others until the cut ends, whether its URL is advertised or not.
The rebooted side then has nothing but its disks, so a copy of those disks gives the client the same responses. To accept them would send acknowledged writes to such a copy (bug 1680), which is worse than this outage.
A stock client with that one endpoint fails too. **Workaround:** give several members.

**Tests.** `failover_test.TestNewClientWithANameOfARestartedIsolatedVoterUsesItsPeers` fails without the fix. `hedging.TestGivenNameOfAnIsolatedMemberLeadsToTheMajority` has the reboot, and is expected to fail.
