# Bug 1330: a watcher reopened its stream several times a second without a quorum

- **Found by** a model tester.
- **Symptom.** With all three members cut off from each other, one idle clientv3 watcher opened 39-45 streams in 10 s. On etcd it opens at most 10.
- **Cause.** A member without a route keeps a watch stream only if it returns at once ([bug 401](bug-401-streams-stay-on-cut-off-member.md)). One that passes other members first never does, and clientv3 has almost no backoff.
- **Fix.** The member delays the rejection of a stream that returns with the same key and start revision, by four times its age, up to 2 s (`api/watch_backoff.go`). The watcher now opens 5-6 streams.
  A call on that connection resets the age, because calls advance the round robin, so that a stream can return although an endpoint serves.
- **Not covered.** Streams with a token, streams that require a leader, and clients that make calls meanwhile. A fleet is [held](../quorum-loss.md) instead, also with those.
- **Test.** `TestIdleWatcherOpensFewStreamsWithoutAQuorum`, `TestWatchBackoffRestartsAfterAnotherCall`.
- **Cost.** If the other members regain a quorum, such a stream leaves up to 2 s later.
