# Bug 1562: with a proxy and members as endpoints, the package fails writes with `Unimplemented` (fixed)

**Found by** a model tester, on real processes.

**Symptom.** During a rolling restart, 8-13% of puts failed with `unknown method /steadykv.Session/Put`.

**Cause.** Once a member had answered, no later connection was asked what it is. So the proxy was admitted beside members, and got writes with request IDs.

**Fix.** Each connection is asked for `Succession`, beside `MemberList`. A server that lacks it is asked whether it has sessions, which tells a proxy from a member of 0.4.0.
The client uses one kind at a time. It takes members if one answers at its start, or once no proxy is usable, and then never returns to a proxy.

**Rejected.** Repeating the write through the proxy without an ID: it would not raise the client's fence, so a write that was abandoned at a member could follow it.

**Cost.** One more small call for each connection, and no round trip. A client that has used a member and then reaches only the proxy fails its reads too, where only its writes failed before.

**What remains.** As between two proxies, nothing orders a write that was canceled at a failed proxy before the writes at the next endpoint. Its deadline still ends it.

**Tests.** `failover_test.TestClientOfAProxyAndMembersFailsNoWrite` fails without the fix. `hedging.TestProxiesAndMembersAreNeverMixed` has the transitions.
