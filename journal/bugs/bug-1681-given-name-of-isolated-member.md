# Bug 1681: a client whose only given name leads to an isolated, restarted member refuses the majority (open)

**Found by** a model tester who checked the fix of bug 1561. Release 0.5.0 does not have it.

**Symptom.** One of three members restarted without its peer link. A new proxy was given one name of it that is not its advertised URL. Every put failed until the link was repaired.

**Cause.** The new process has heard no peer, and no peer has heard it, so no advertised URL can have a proof.

**Why it stays open.** A copy of the volumes gives the client the same responses as the real majority. To trust the advertised URLs whenever the given member has no peers
would send acknowledged writes to a copy during a restart of that member (bug 1561), which is worse than this outage. The remainder of bug 1680 is the same ambiguity, decided the other way because the user gave an advertised URL.

**Workaround.** Give several members, or an advertised URL.

**Test.** `hedging.TestGivenNameOfAnIsolatedMemberLeadsToTheMajority` is expected to fail.
