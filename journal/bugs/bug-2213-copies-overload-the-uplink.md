# Bug 2213: after one burst, copies of writes kept a client's link overloaded (fixed)

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**Symptom.** A client used 70% of its 20 Mbit/s, and once added 2.7 s of puts. In about half of the runs, half or more of the puts still timed out 35 s later.

**Cause.** Pings wait behind the client's own requests, so the loaded member looked unresponsive, and all its calls were copied outside the budget. That loaded the other connection, and the roles swapped.

**Fix** (`hedging/uplink.go`). On Linux, the client reads from the kernel whether a connection has unsent data and still gets acknowledgements. A call that is being sent in that way gets no copy while the other connection has such a queue too.
If both have had one for 0.5 s, the client's own link is the slow one, and such calls get no copy until 10 s after the last.

| Failed puts in the tester's case | Runs | Runs that had not recovered after 35 s |
|---|---|---|
| Before, by the tester | 8 | About half |
| Only the first rule | 7 | 1 |
| Both rules | 7 | 0; none failed later than 8 s after the burst |

**What it leaves.** 8-260 puts still time out around the burst, against 0-25 with clientv3. New calls probably take half of the link on the other connection, so the burst needs longer than its timeout.

**Cost.** If both connections are saturated, a call that queues for a frozen member gets its copy after 2 s. Each decision on a copy makes a system call.

**Tests.** `hedging.TestQueuedCallIsCopiedUnlessTheUplinkIsSaturated` and `grpcclient.TestSendQueueHasTheBytesThatAServerDoesNotRead`.
