# Bug 861: a watch of the Go package stays on a path that is too slow for its events

- **Found by** a model tester. The proxy has the same logic, and clientv3 does not move either.
- **Symptom.** A client that made no calls watched 500 KB/s through a path of 125 KB/s to one member. After 15 s its events were 11 s late, although the other members were fast.
- **Cause.** Only a silent connection is probed, because a ping behind a large response would move its stream before it can finish. The member sees one slow client, which is no reason to drain.
- **Fix.** A ping follows 64 KiB of watch responses, at most twice a second. If it takes 500 ms while further responses arrive, the members are compared, and the slower one fails.
  One large response therefore moves nothing. The time between comparisons doubles, because the slow link may be the client's own.
- **Test.** `TestWideWatchLeavesASlowPath`.
