# Bug 779: a member's stop just after a compaction ends the proxy's idle watches

- **Found by** a model tester. 04687cf has it too.
- **Symptom.** Writes, a compaction at the current revision and SIGTERM of the stream's member follow each other at once. An idle watch through the proxy then ends as compacted,
  although it has missed no event. A direct clientv3 keeps it.
- **Cause**, by reading. A relay learns its position from its own requests, 1 to 10 s apart, and from the progress that a member sends about 50 ms after a compaction (`announceCompactions`).
  A member that stops before both sends final progress only to clientv3.
- **Attempt.** At the end of a relayed stream without a backlog, `watchSession.sendQueued` requested progress and sent one more response.
  The tester's script still failed 3 of 8 times, against 3 of 4 without it, so the change was not kept. The likely reason, not confirmed, is that the proxy cancels the route of a draining member before that response arrives.
- **Fix.** In a cluster with sessions of request IDs, the store keeps compacted history for 10 to 20 s, and a relay's position is at most 10 s old. A watch that a relay resumes may now start in that history, and every replay reads it. That covers a crash too.
  The first version overlooked a proxy that only watches, and so had no session. It now opens one with its first watch stream. Delaying every trim would delay the effect of a compaction on the reported size in clusters without a proxy.
  A member that has just restarted or imported, or is near its quota, may lack that history, so members still announce compactions.
- **Tests.** `proxy.TestIdleWatchSurvivesAGracefulStopJustAfterACompaction`, `proxy.TestIdleWatchSurvivesAKillJustBeforeACompaction`, `watch.TestResumedWatchReadsCompactedHistoryUntilItIsTrimmed`.
