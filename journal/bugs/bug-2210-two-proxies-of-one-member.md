# Bug 2210: the Go package took two proxies that use one member for duplicates (fixed)

**Found by** a model tester, on real processes.

**Symptom.** The client connected to only one of them. After its freeze all calls failed for 20 s, and after it lost its members, for as long as that lasted.

**Cause.** A connection was rejected if its member ID was connected already. A proxy reports the ID of the member that it uses, and a failed connection stays until it has a replacement.

**Fix.** For servers without sessions, only an equal URL makes a duplicate, and only while that connection has not failed, because a balancer may lead to another proxy.
An unresponsive connection to a member excludes no other path to it. A further connection for streams no longer compares a proxy's member ID either.
In the tester's cases at most one call fails, the put that was in flight.

**Cost.** Two given URLs of one etcd member or proxy can take both connections.

**Test.** `failover_test.TestClientLeavesAFrozenProxyForOneOfTheSameMember` fails without the fix.
