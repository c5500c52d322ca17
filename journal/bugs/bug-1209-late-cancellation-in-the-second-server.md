# Bug 1209: behind the proxy, a canceled put overwrites the next one of its connection (fixed)

**Found by** a model tester, on real processes without any fault.

**Symptom.** For a client that offered both h2 and HTTP/1.1, 1-34 of 10,000-50,000 canceled puts overwrote their successors.

**Cause.** The second HTTP/2 server passed a RST_STREAM on through `context.AfterFunc`, so the proxy's fence could rise after the next write had its floor.

**Fix.** That server is gone ([bug 1208](bug-1208-second-http2-server.md)). The parser ends the context of a gRPC call or JSON request, and so raises the fence, before it takes the next frame.
The fix has no further cost.

**Tests.** `grpcserver.TestEndCallbackOfAnHTTPRequestPrecedesTheNextRequest`, and `faults.TestCanceledWriteDoesNotOvertakeOneOfAnotherConnectionToAPausedProxy`, which fails for these clients without the fix.
