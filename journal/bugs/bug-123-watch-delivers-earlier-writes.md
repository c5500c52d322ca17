# Bug 123: a watch without a start revision delivered earlier writes

- **Found by** the model tester `known`.
- **Symptom.** A watch on a follower that had lost a few packets delivered a write that was acknowledged before the watch was requested.
- **Cause.** The watch started at the member's own revision.
- **Fix.** Its creation first waits as a linearizable read does (`api/watch_start.go`). If the stream moves or becomes a relay meanwhile, the peer creates the watch.
- **Test.** `server.TestWatchWithoutStartRevisionSkipsAcknowledgedWrites`.
- **Cost.** One quorum round for each such watch, one after another within a stream. 1,000 pipelined creations on one stream took 0.40 s instead of 0.028 s, in one run. Without a quorum the creation waits.
