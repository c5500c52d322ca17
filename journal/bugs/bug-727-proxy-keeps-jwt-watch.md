# Bug 727: the proxy kept a watch with a JWT on a cut-off member

- **Found by** a model tester. It is a remainder of [bug 404](bug-404-proxy-stays-without-quorum.md).
- **Symptom.** After a short loss of the quorum, a later cut of the stream's member left the watch silent for the whole cut.
- **Cause.** A stream that opens while all members are suspect accepts no redirect. The proxy opens it again afterwards, but omitted every stream with a JWT, which might have expired.
- **Fix.** It reads the token's expiry, and omits the stream only if that is under 2 s away and the token has no login proof.
- **Test.** `upstream.TestRouteWithJWTIsReopenedToAcceptRedirects`. The tester's script passes.
- **Cost.** Streams with a JWT move once more after an outage.
- **Left.** A token without a proof can expire in the seconds between those two moves. Its stream stays, as on etcd, because a move could end it for good.
