# Bug 627: after an outage, a balancer's clients return late

- **Found by** a model tester of the clients, in the fix of bug 608.
- **Symptom.** All peer links were cut, behind HAProxy with `/readyz` as its check. After 60 s, clients needed up to 23 s more than the cluster, and after 120 s over a minute.
- **Cause.** Each member sends GOAWAY, as if only it were cut off. HAProxy has no ready server and closes new connections, so gRPC's backoff grows for the whole outage.
- **Partly fixed.** A member sends a balancer's clients no GOAWAY if no member that it hears has a leader, and the others are too few for a quorum (`Replica.IsClusterLeaderless`). That covers a majority that runs but elects nobody, and an even split.
- **Open** if the silent voters could form a quorum. Two histories are then equal for member A of three: in the first, only A is cut off; in the second, B and C are also cut from each other.
  In both, A hears no peer, gets the same health checks, and gets no new connection once it has failed them. Before that, a balancer that selects by source address returns each client to A in both.
  In the first history such a client keeps its lease only if A sends GOAWAY after failing the checks. In the second, that GOAWAY starts the backoff. The first is the commoner fault, and keeps its behavior.
- **Avoidance.** A balancer that falls back to the live members when none is ready; see [health](../../docs/clients.md#balancers). With that, the tester's 60 s outage delayed no event by more than 0.5 s.
- **Tests.** `TestBalancerClientStaysConnectedIfNoQuorumIsPossible`, `TestLeaderIsExcludedOnlyWithoutAnUnresponsiveQuorum`. `TestBalancerClientStaysConnectedIfAllMembersAreCutOff` is an expected failure.
