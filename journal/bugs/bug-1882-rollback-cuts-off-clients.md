# Bug 1882: a rollback to 0.5.0 cuts off upgraded proxies and Go clients (open)

**Found by** a model tester, on real processes, as a regression of [the proof for each connection](../proof-for-each-connection.md).

**Symptom.** The members returned to 0.5.0 one at a time. If the clients' only given member had been replaced, or was then killed, 10 of 10 clients completed no call on a healthy cluster. Those of the previous code failed none.

**Cause.** A member of 0.5.0 reports no incarnation, so a URL that was not given has no proof.

**Why it is open.** Once the last upgraded member has stopped, a member of 0.5.0 knows nothing of the earlier processes except what its disk has. A copy of that disk gives the client the same responses.
Each option below was judged by reading, and none was built. The earlier code sent acknowledged writes to such a copy, which is worse than this outage, so it was not restored.

| Rejected | Reason |
|---|---|
| Accept 0.5.0 at a URL that has had a proof | A copy that runs 0.5.0 can take over that URL, as in a rehearsal of this rollback. It also admits no member that the client has never dialed. |
| Accept 0.5.0 everywhere once a given member has it | That is the remainder of bug 1561, and it needs a given member that runs. |
| Write a random value through a proven member, and read it at the other | It costs a commit for each connection, and proves nothing once all connections are lost. |

**Left to try.** The argument holds only for a client that has lost all connections. In a rolling rollback, it always has a proven one. So a random value that it writes there and reads at a new connection could pass the proof on, from member to member.

**Workaround.** The manual now returns the clients first, in the reverse order of the upgrade, or gives them all current URLs.

**Tests.** `failover_test.TestClientWhoseGivenMemberIsGoneSurvivesARollback` and `hedging.TestGivenAdvertisedURLLeadsToAMemberThatReportsNoIncarnation` are expected to fail. `TestClientWithAllMembersGivenSurvivesARollback` covers the workaround.
