# Bug 1515: a flood delays other clients, and longer through a proxy (open)

**Found by** a model, in [the floods at full size](../floods-full-size.md).

**Attempt** (9482e629). A proxy does not limit `RangeStream` calls. They took turns with the large ranges, by the predicted size of the whole stream.
200 callers streamed 10 MB each for 6 s through the proxy of one member, beside one client's puts. Two alternating runs on four CPUs:

| | Put p50 | Put p99 | Complete streams | Failed streams |
|---|---|---|---|---|
| Before | 14, 12 ms | 37, 52 ms | 410, 415 | 117, 89 |
| After | 8, 8 ms | 33, 30 ms | 350, 374 | 810, 786 |

All callers had one deadline, and repeated a failed stream after 0.1 s. The failures are probably the rejections of the callers that still waited shortly before that deadline.

It was undone, because slow readers then delayed and failed other clients' lists ([bug 2340](bug-2340-slow-readers-hold-the-scan-budget.md)).

**Left to try.** Reserve the scan budget for each chunk, and only while the proxy waits for the member. The first second of a flood, and floods of writes through a proxy, have not been profiled.

**Test.** `proxy_test.TestFloodOfRangeStreamsDelaysNoPut` is expected to fail.
