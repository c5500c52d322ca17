# Bug 2531: tests timed out waiting for SeaweedFS

- **Found by** two models that ran `test/backup` on a loaded machine. Their logs are gone. A build that is delayed by 61 s reproduces a timeout, and passes with the fix.
- **Cause.** `startSeaweed` polls with `steadykv backup list`, and the first poll built that program within the wait's minute. Its request for the bucket had preceded the server's start, so a slow build left no second poll.
- **Fix.** The build precedes the wait. No timeout has changed.
- **Not changed.** SeaweedFS 4.18 creates no volume for about 15 s after its start, which the first upload of each test waits for.
