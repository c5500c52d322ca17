# Bug 676: a write that waited out an isolation can still time out

**Found by** a model tester on separate processes. It is the remainder of [bug 652](bug-652-writes-before-an-import.md).

**Symptom.** A follower's peer packets were dropped while the leader trimmed its log. Eight JSON puts waited on the follower, and failed with `request timed out`
about 0.1 s after the links healed, in 12 of 36 heals (89 of 288 puts). Release 04687cf did so in 2 of 6. Without the need for an import, it happened in 0 of 6.
No answer was wrong, and in the runs that checked it, every put was applied exactly once.

**Cause.** `sendProposals` takes `resumeIndex` from the leader's first message, which can date from the time of the cut. In one traced heal, it equalled the follower's
own commit index, about 90 entries behind the leader. So `mayNeedImport` was false and the writes were sent. The import then made their outcome unknown.

**Fix.** As the tester proposed, a follower that had no leader for 0.7 s asks the leader for a read index, and sends no new write until it has committed that far
(`replica/resume_query.go`). After 2 s it falls back to the commit index of the leader's messages.

**Measured.** In network namespaces, with 25 MB written in each isolation, puts failed in 9 of 24 heals before the fix and in 0 of 24 with it.

**Cost.** A follower's first writes after such an outage wait for one read index.

**Tests.** `replica.TestWaitingWriteIsRedirectedByAnImportAfterADelayedMessage`, whose isolation now lasts 0.7 s instead of no time, and `TestWriteAfterAnOutageWaitsForAReadIndex`.

**Short cuts.** After a cut of up to 0.8 s the follower asked for no read index. A model tester saw timeouts in 6 of 16 heals after cuts of 0.5-0.9 s, and in 0 of 48 after 1.2-5 s.
It now asks after every loss of the leader except a handoff, so its first new writes after an election wait for one read index too.
`replica.TestWaitingWriteIsRedirectedByAnImportAfterAShortCut` and `TestWriteAfterHandoffWaitsForNoReadIndex` show it.
With the tester's short cuts, 45 of 80 waiting puts failed before this change, and none of 80 after it.
