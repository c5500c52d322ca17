# Bug 738: two refusals in a row could close all watches of a clientv3

- **Found by** a model tester. It came with the fix of [bug 401](bug-401-streams-stay-on-cut-off-member.md), and was in no release.
- **Symptom.** In 184 short outages with 300 busy clients, 21 watches ended for good with `EOF`.
- **Cause.** gRPC repeats a refused stream: it sends the headers, and then the request. If the member ends the stream between the two, grpc-go returns `io.EOF`, which clientv3 takes as final.
- **Fix.** Before a member refuses or redirects a new watch stream of clientv3, it waits up to 1 s for its request (`api/watch_replay.go`). The tester's script then closed no watch in 165 outages.
- **Test.** `TestRejectedWatchOfABusyClientOutlastsACut`.
- **Cost.** A stream without a request is refused 1 s later. A client that stops for longer at that point still gets the error.
