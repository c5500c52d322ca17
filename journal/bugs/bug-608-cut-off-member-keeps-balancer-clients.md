# Bug 608: A cut-off member kept a balancer's clients

Found by a model tester. Behind HAProxy, two of six clients lost their leases and failed every write.

**Cause.** Only slowness caused a GOAWAY, so each redirect returned on the same connection.

**Fix.** A member without a route sends GOAWAY to a clientv3 whose `:authority` is not the URL of one member, after 1 s, or at once for a keepalive stream.

**Test.** `TestBalancerClientLeavesCutOffMember`. The script now loses no lease and fails one write.

**Cost.** That of bug 401. Without any quorum, a call of such a client uses up its 100 attempts sooner.
