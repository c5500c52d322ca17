# Bug 676: a write that waited out an isolation can still time out (open)

**Found by** a model tester on separate processes. It is the remainder of [bug 652](bug-652-writes-before-an-import.md).

**Symptom.** A follower's peer packets were dropped while the leader trimmed its log. Eight JSON puts waited on the follower, and failed with `request timed out`
about 0.1 s after the links healed, in 12 of 36 heals (89 of 288 puts). Release 04687cf did so in 2 of 6. Without the need for an import, it happened in 0 of 6.
No answer was wrong, and in the runs that checked it, every put was applied exactly once.

**Cause.** `sendProposals` takes `resumeIndex` from the leader's first message, which can date from the time of the cut. In one traced heal, it equalled the follower's
own commit index, about 90 entries behind the leader. So `mayNeedImport` was false and the writes were sent. The import then made their outcome unknown.

**Fix.** None was built. The tester proposed to send no write until the leader has answered a request, such as a read index, that the member sent after finding it,
and to use the commit index of that answer.

**Test.** `replica.TestWaitingWriteIsRedirectedByAnImportAfterADelayedMessage` is an expected failure. `TestWaitingWriteIsRedirectedByAnImport` is the same
sequence with a current first message, and passes. Both set the Raft status directly, so a fix that adds a request must also make them answer it.
