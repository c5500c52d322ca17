# Bug 1271: on a saturated client link, streams of the proxy and the Go package restarted for ever (fixed)

**Found by** a model tester, on real processes.

**Symptom.** 40 range streams that need 13 s at 100 Mbit/s had not finished after 60 s. A watch with one response of 12 MB at 5 Mbit/s did the same in some runs.

**Cause.** Pings and probes wait behind the streams' data, so whichever member has the streams looks slower than the other. Each move discarded the incomplete messages.

**Fix** (`upstream/transfer_hold.go`). The first move is as prompt as before, because the member may be the slow one. If it discards 8 KiB or more, the stream then stays for up to 30 s, while it has an incomplete message and data arrives on its connection.
That time doubles with each such move in a row, so any message is complete eventually. Calls and other streams move as before, and a replaced connection stays open for the held streams.
An unanswered ping now closes a connection only after 20 s without any data.

**Cost.** After such a move, a stream in a large message leaves a second slow member up to 30 s later, and a frozen one after about 2 s.

**Test.** `failover_test.TestRangeStreamsFinishOnASaturatedClientLink` was an expected failure. The tester's three cases pass.
