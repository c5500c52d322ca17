# Bug 758: a new watch with an expired JWT ended a whole relayed stream

- **Found by** a model tester as a lead, and reproduced by a model developer.
- **Symptom.** On a member with a hung disk, a gRPC client added a watch after its JWT had expired. Its stream ended with `invalid auth token`, and so did its other watches. A healthy member rejects only the new watch.
- **Cause.** The member's relay returned the error of its own check as that of the stream.
- **Fix.** It rejects that watch, after the answers to all earlier create requests.
- **Test.** `TestExpiredJWTRejectsOnlyTheNewWatchOfARelayedStream`.
- **Cost.** None measured.
- **Left to bug 689.** A stream of clientv3 still ends. With a password it logs in and resumes every watch, and a member cannot always tell that from `Config.Token` (bug 740).
