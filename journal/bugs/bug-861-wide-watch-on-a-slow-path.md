# Bug 861: a watch of the Go package stays on a path that is too slow for its events

- **Found by** a model tester. The proxy has the same logic, and clientv3 does not move either.
- **Symptom.** A client that made no calls watched 500 KB/s through a path of 125 KB/s to one member. After 15 s its events were 11 s late, although the other members were fast.
- **Cause.** Only a silent connection is probed, because a ping behind a large response would move its stream before it can finish. The member sees one slow client, which is no reason to drain.
- **Test.** `TestWideWatchLeavesASlowPath`.
