# Bug 1912: an isolated member held clients beside hosts that have one client for each member

- **Found by** a model tester, as the remainder of [bug 1910](bug-1910-hold-behind-a-shared-address.md).
- **Symptom.** 300 addresses had five clients each, one for each member. On one isolated member, 100 ordinary clients with all endpoints failed 108 calls in 20 s, lost 6 leases of 5 s and got no event. Without holds, 2 calls failed.
- **Cause.** Such a host looks like one client with all endpoints, so both kinds were one group, and the trials of the majority returned without having reached a peer.
- **Failed attempt.** Grouping a connection by its endpoint check first. The tester's script still failed about 105 calls.
- **Fix.** During an outage a member checks one call of a group at a time (`api/group_check.go`). It sends `REFUSED_STREAM` to two attempts, and both return at once only if the client has no other endpoint.
  Such a connection leaves its group, and after 5 of 8 such results the group is not held in this outage. A hash selects the one member that may reject a request, because a write fails at its second rejection.
  Watch streams cannot be checked that way, so they are trials only for clients without a connection to a peer.
- **Measured**, on 5 busy CPUs.

  | | Before | After |
  |---|---|---|
  | The tester's script: failed calls; watch delay | 107; 10.4 s | 1 and 0; 0.6 s |
  | The same, if the hosts only watch | 60 calls | 0 |
  | 300 clients of each kind, isolated after a loss of 2 s | 414; 3.9 s | 92; 0.2 s |
  | `quorum-loss` with 3,200 agents: failed writes | 0; 0; 0 | 0; 0; 0 |
  | Its stream restarts | 3,322; 8; 2 | 8; 3; 2 |
  | Its redirects | 3,516; 2,364; 2,313 | 3,116; 3,103; 3,060 |
  | `isolate:follower`: failed writes | 9; 10; 10 | 11; 5; 6 |

- **Test.** `TestClientLeavesAnIsolatedMemberBesideHostsWithAClientForEachMember`, `TestGroupIsNotHeldIfItsClientsHaveOneEndpoint`.
- **Cost.** A fleet with several endpoints that makes no calls reacts to a lost quorum as in 0.5.0, and so does a group of mostly such hosts.
  A checked write fails without effect if the same attempt also crosses a GOAWAY; no run showed that.
- **Left.** A hold can begin before the checks end it. A check proves one other endpoint, not all, so hosts that divide the members among clients with two endpoints each could mislead the smaller side of a split. That was not run.
