# Bug 1562: with a proxy and members as endpoints, the package fails writes with `Unimplemented` (fixed, with a second symptom that is partly open)

**Found by** a model tester, on real processes.

**Symptom.** During a rolling restart, 8-13% of puts failed with `unknown method /steadykv.Session/Put`.

**Cause.** Once a member had answered, no later connection was asked what it is. So the proxy was admitted beside members, and got writes with request IDs.

**Fix.** Each connection is asked for `Succession`, beside `MemberList`. A server that lacks it is asked whether it has sessions, which tells a proxy from a member of 0.4.0.
The client uses one kind at a time. It takes members if one answers at its start, or once no proxy is usable, and then never returns to a proxy.

**Rejected.** Repeating the write through the proxy without an ID: it would not raise the client's fence, so a write that was abandoned at a member could follow it.

**Cost.** One more small call for each connection, and no round trip. A client that has used a member and then reaches only the proxy fails its reads too, where only its writes failed before.

**Tests.** `failover_test.TestClientOfAProxyAndMembersFailsNoWrite` fails without the fix. `hedging.TestProxiesAndMembersAreNeverMixed` has the transitions.

## A canceled write overtakes one at the next endpoint

**Found by** the model developer of the fix above, by reading. Another one showed it on real processes.

**Symptom.** A proxy's link to its member delayed a put. The client canceled it, the proxy was killed, and the client wrote the key through another proxy or at the member. The delayed put then overwrote that value, in each of the three tests below.

**Cause.** A proxy's fence orders only the writes of that proxy. Nothing in the two writes showed that they had one client.

**Fix, for the Go package with several given URLs.** It opens a session through the proxy, and names each write's request ID in a header field. The proxy uses that ID with its own fence, so its own order is unchanged.
After a write without a known outcome, the next one first retires that ID at any endpoint. From then on the abandoned write either has been applied or never will be. Members and the log are unchanged.

| Rejected | Reason |
|---|---|
| Wait for the abandoned write's deadline | It may have none, and each failure of a proxy would stop writes for that long. A delayed request still looks new. |
| Close the failed proxy's sessions | A proxy that is only cut off from the client opens another, and repeats the write. |
| Pass the client's fence on instead of the proxy's | The proxy's order across connections would end. |
| Two fences in one command | It changes the log's format, and a write that is repeated under a new ID could be applied twice. |
| Let the proxy serve `Open` under its own name | Clients of 0.5.0 would take it for a member. |
| Retire in the background (built first) | Without a quorum, a write with `WithRequireLeader` would wait for that retirement until its deadline, instead of failing with `no leader`. |

**Cost.** Such a client has a session of its own, so its first write takes one more commit. Each write has a header field of 56 characters. After a timeout or cancellation, the client's next writes wait for a read and a commit.
That caused [bug 1880](bug-1880-timeout-loop-behind-proxies.md), since which only a write on another connection waits. A client with one URL, of members or of etcd is unchanged, except for one more rejected call every 5 s with etcd.

**Second fix, for the rest of the package.**

| Case | Change | Cost |
|---|---|---|
| One URL that leads to several proxies | Every client behind a proxy has a session, whatever its URLs. | One commit before its first write |
| A balancer that spreads the calls of one connection | A proxy announces itself with an HTTP/2 setting, which no such balancer forwards. Without it, each write waits for the retirement of all abandoned ones. | There, [bug 1880](bug-1880-timeout-loop-behind-proxies.md)'s loop is possible with a timeout below two commits. It caused [bug 2342](bug-2342-lost-retirement-blocks-writes.md) |
| Changes of users and alarms | They have the client's ID too, and the member puts it before the command. Every release applies that prefix to any command, so the log's format is unchanged. Its digest is constant, because the request can have a password. | None measured |

**What remains.**

- Any other client. Its two writes have the bytes of two clients' writes, of which the first still waits and must be applied. The cancellation has reached at most a proxy that has failed. To refuse every write that another one has overtaken
  would commit one write in a round trip. That excludes only this rule; see also [bug 747](bug-747-timed-out-write-is-appended-late.md).
- The package's writes at a proxy of 0.5.0, and its changes of users and alarms at a member of 0.5.0. Those programs drop the ID, so the entry has the bytes of another client's write.

**Attempt.** A member asked the proxy with a PING whether it still waited, and held each write until every earlier answer had expired. The canceled put of clientv3 then never entered the log.
But each write took 54 instead of 3 ms, and none succeeded behind a link of 30 ms. Bug 747 has the table. Without the hold, the link can delay the answer as it delayed the write.

**Why no fix is left.** For other clients, the proof of bug 747 applies, with the failed proxy as the member. It also excludes a rule for writes of the same key.
The two programs of 0.5.0 cannot be changed, and pass on only etcd's request. To void that, the package could only wait for a delay that has no bound, or guard it by a compare of a key that it then writes.
That adds a key and a revision that the program did not write, and a change of users has no compare. Refusing to use those programs would prevent the rolling upgrade that ends both cases.

**Review.** Another model found that this proof holds for cancellations. As in bug 747, it excludes neither narrowing by source address or user, nor periodic PINGs that bound a delayed write's age. Both are **left to try**.

**Tests.** `failover_test.TestPutCanceledAtAFailedProxyDoesNotOvertakeOneThroughAnotherProxy` and `TestPutCanceledAtAFailedProxyDoesNotOvertakeOneAtAMember` fail without the fix.
So do the two tests with a balancer and `TestChangeOfUsersCanceledAtAFailedProxyDoesNotOvertakeAPut` without the second fix.
`TestPutOfClientV3CanceledAtAFailedProxyDoesNotOvertakeOneThroughAnotherProxy`, `TestPutCanceledAtAFailedProxyOfTheLatestReleaseDoesNotOvertake` and `TestChangeOfUsersCanceledAtAFailedProxyDoesNotOvertakeAtAMemberOfTheLatestRelease` are expected to fail. The other tests of `proxy_order_test.go` cover frequent cancellations, a lost quorum, a recovery and a proxy of 0.5.0.
