# Bug 313: a watch stalls without an error

**Found by** model testers of 04687cf.

**Symptom.** During a backfill a watch stopped at a large revision. A progress request was lost when its stream became a relay.

**Cause.** `watch.ServeRemote` refused every page that ends at a large revision, and the pieces of such a revision were read only from the local
store. So were the events of a queue that was unloaded for lack of memory, which ended the stream. The handover of `watch/detach.go` had no pending requests.

**Fix.** The peer sends the page, or says that its first revision is large. The member then queues that revision for every watch of the scan,
and each sender fetches its pieces from a peer (`watch/remote_chunk.go`). The handover carries the number of unanswered progress requests and their
revision, and the relay asks for them once it has created the watches.

**Cost.** A large revision in the gap takes at least one call to a peer for each distinct watch. If a call fails, the stream ends and its client resumes.
A peer that runs an earlier release still refuses, so the watch waits for the backfill.

**Tests.** `TestLargeRevisionInTheGapIsReadFromAPeer`, `TestUnloadedEventsInTheGapAreReadFromAPeer`, `TestDetachKeepsAnUnansweredProgressRequest`
and `TestRelayAnswersAProgressRequestOfTheHandover`. Both reproductions hold.
