# Bug 201: JSON streams crashed a member or proxy

- **Found by** the model testers `streams` and `contracts`.
- **Symptom:** one connection without a token ended the process, as did valid renewals on a cut-off member.
- **Cause:** grpc-gateway's generated stream handlers return while a goroutine still reads the body, which net/http forbids.
  `http.MaxBytesHandler` also wrote a response header from that goroutine.
- **Fix:** `gateway/stream.go` serves both streams, and returns only after its reader has ended. The gateway limits each request itself.
- **Tests:** `TestConnectionIsReusedOnlyAfterTheWholeBodyOfAJSONStream`, `TestMalformedRequestEndsItsJSONStream` and
  `TestJSONStreamLimitsEachRequestAndNotTheirSum`, for each scheme of a member and of a proxy.
- **Cost:** an HTTP/1 connection is not reused after a stream that began to respond before its body ended.
