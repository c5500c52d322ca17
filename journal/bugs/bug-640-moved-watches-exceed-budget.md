# Bug 640: moved watches are canceled if the next member has no room

- **Found by** a model tester of the core, from a suspicion.
- **Symptom.** Two members with 128 MiB each held 8,000 watches. When one stopped, 3,941 of its watches ended with `too many requests`.
- **Cause.** A resumed watch is admitted like a new one, and clientv3 takes a rejection as final.
- **Fix.** While fewer peers serve than before, and for 3 minutes after that, watches with a start revision may use twice the budget (`api/watch_reserve.go`). A stopped minority holds no more than that
  for each remaining member. A client notices a dead peer first, so a stream waits for the reserve in its first 2 s instead of being rejected.
- **Rejected.** Ending the stream would make all its other watches resume in a loop. A reserve that is always open would fill, because Kubernetes gives every watch a start revision.
- **Cost.** Up to a thirty-second of the memory limit, from the quarter that has no budget. A rejection on a new stream takes up to 2 s.
- **Limit.** The reserve is bounded too. New watches with a start revision, or the streams of two full members that all choose one peer, can fill it.
  `quota.TestWatchesOfTwoFullMembersOutlastAMoveToOnePeer` is an expected failure. Forwarding such a stream to a peer with room is untried; members do not report their free watch memory.
- **Later.** Since [bug 696](bug-696-watch-leak-fills-reserve.md) the reserve is counted apart from the budget.
  Its tester also saw one moved watch canceled in 14 runs. By reading, another stream could take the memory between the wait and the creation, so the creation is now repeated (`TestTryCreateQueuesNoRejectionForMemory`).
- **Tests.** `TestMovedWatchesFitOnAMemberWhoseWatchMemoryIsFull` kills one of two full members, and fails without the fix. It replaces `TestResumedWatchIsNotRejectedForMemory`,
  which put six times the budget on one member and so excluded any bound. `TestReserveAdmitsOnlyWatchesWithAStartRevision` and `TestWatchReserveIsOpenOnlyAfterThePeerCountFalls` cover the rules.
