# Bug 2213: after one burst, copies of writes kept a client's link overloaded (partly fixed)

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**Symptom.** A client used 70% of its 20 Mbit/s, and once added 2.7 s of puts. In about half of the runs, half or more of the puts still timed out 35 s later.

**Cause.** Pings wait behind the client's own requests, so the loaded member looked unresponsive, and all its calls were copied outside the budget. That loaded the other connection, and the roles swapped.

**Fix** (`hedging/uplink.go`). On Linux, the client reads from the kernel whether a connection has unsent data and still gets acknowledgements. A call that is being sent in that way gets no copy while the other connection has such a queue too.
A second rule suppressed such copies for 10 s once both had had a queue for 0.5 s. It caused [bug 2341](bug-2341-burst-stays-at-a-capped-member.md), and was removed.

| Failed puts in the tester's case | Runs | Runs that had not recovered after 35 s |
|---|---|---|
| Before, by the tester | 8 | About half |
| Only the first rule | 7 | 1 |
| Both rules | 7 | 0; none failed later than 8 s after the burst |
| Only the first rule, measured again | 8 | 0; the same |

**What it leaves.** 19-124 of the steady puts still time out around the burst (8-260 with both rules), against 0-25 with clientv3. With the burst's own puts, 319-351 of 900 failed in three runs, and none in one with clientv3. One of 15 runs has not recovered. New calls probably take half of the link on the other connection, so the burst needs longer than its timeout.

**Left to try.** Keep new calls on the loaded connection while both have a queue. Tell a saturated uplink from a capped member by the rates of acknowledged bytes, which are similar only in the first case.

**Cost.** If both connections are saturated, a call that queues for a frozen member gets its copy after 2 s. Each decision on a copy makes a system call.

**Tests.** `hedging.TestQueuedCallIsCopiedUnlessTheUplinkIsSaturated`, `upstream.TestMemberIsUploadingWhileItsQueueHasProgress` and `grpcclient.TestSendQueueHasTheBytesThatAServerDoesNotRead`.
`failover_test.TestBurstOnASlowClientLinkFailsNoPut` is expected to fail.
