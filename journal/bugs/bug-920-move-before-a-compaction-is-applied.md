# Bug 920: a moved idle watch ends as compacted if its member has not applied the compaction

- **Found by** `TestGoClientsGetEachEventOnceWhenForwardingEnds/restart`, once, on a busy machine.
- **Cause.** A stream's end writes idle records only for the compactions that its member has applied. The upstream of a forwarded watch learned of one after the forwarder had stopped.
- **Fix.** A member that is current confirms that with the leader before a stream moves, for at most 250 ms.
- **Second fix.** A member that lags by over 500 ms or drains does not wait. So every stream that moves is now recorded up to the member's revision, as [at a stop](bug-1841-compaction-during-a-restart.md).
  That covers each compaction that keeps more history than the member's lag and the move take, as those of Kubernetes do. A move now writes a record for each watch, also for one with a recent event.
  A rolling restart under 2,000 agents with 40,000 watches took 21.9 and 24.7 s of the members' CPU time, against 24.4 and 22.5 s before. With a compaction every 2 s, 3 and 42 watches were resynchronized, against 53 and 0, which shows no gain there.
  `watch.TestMovedWatchResumesAfterACompactionThatFollowsTheMove` fails without it.
- **Open.** The watch still ends as compacted, as it would on etcd, after a cluster's first compaction, after one beyond the member's revision, if the peers cannot fetch the record within 500 ms, and if a stopping proxy ends the stream.
  The second case needs the peers to keep compacted history, which they do only for proxies. `clients.TestIdleWatchThatLeavesALaggingMemberOutlastsACompaction` is an expected failure. No fix for those was tried.
- **Test.** That test's case with a delayed upstream failed in two of two runs before the fix.
