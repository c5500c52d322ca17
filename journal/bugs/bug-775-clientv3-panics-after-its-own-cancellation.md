# Bug 775: a race in clientv3 crashed the random fault test

**Found by** a model reviewer, in one run of `TestRandomFaults` on a busy machine.

**Symptom.** `panic: send on closed channel` in `broadcastResponse` of clientv3 3.7.4, in the test's process.

**Cause.** When a response meets a watch whose context has ended, clientv3 requests its cancellation. If the confirmation arrives before clientv3 has removed that watch,
it closes the watch's channel, and the next progress for the whole stream is sent to that channel. A client with added logging showed such a confirmation.
With a delay of 300 ms before the removal, the test had the same panic. Unlike in bug 683, the server only answers the client's requests.

**Guard in the tests.** The workload's clients drop the confirmations of cancellations that they requested, which never reach the history. Every other response passes, and the checks are unchanged.
With the same delay, the test passes.

**Test.** `workload.TestFilterDropsOnlyRequestedCancellation`.

**Review of the guard**, by a model that did not write it, by reading: the history checks are as strict as before. No limit, timing, operation or seed changed.
clientv3 requests a cancellation only for a watch that has ended or that it does not know, and never passes the confirmation to the program. Compactions, rejections and
cancellations of other watches still pass. The fault tests lose only this panic, which the two tests below cover.

**Who can cause it.** A program cancels many watches of one stream at once, under writes, and keeps one. clientv3 is unpatched, and the server is one member.

| Panics | etcd 3.7.4 | steadykv before the fix | After the fix |
|---|---|---|---|
| 20,000 watches, progress requested every 5 ms | 7 of 8 | 6 of 8 | Still open |
| The same without progress requests | 0 of 8 | 0 of 8 | Not run |
| No request, SIGTERM; 1,000 watches, and an interceptor that waits 1 ms after each send | 0 of 20 | 6 of 20 | 0 of 20 |

Without that interceptor, SIGTERM caused no panic in 71 runs with 5,000 to 60,000 watches.
By reading, a move sends the same final progress as a stop. The proxy's final progress is one response for each watch, and it passes on progress for the whole stream only on request.

**Fix for unrequested progress.** Once clientv3 has canceled a watch, the final progress of its stream is one response for each watch, as it already was after a recent event.
`watch.TestFinalProgressOfClientV3IsSplitAfterARequestedCancellation` fails without the fix. It costs those responses, once, when such a stream ends.

**Fix for requested progress**, which replaces the one above. Once clientv3 has received any cancellation, a member or relay answers each progress request of that stream with one response for each watch.
`clients.TestClientV3SurvivesRequestedProgressDuringCancellations` fails without that. The guard in the workload is removed, so the fault tests run an unchanged clientv3 again.
It costs those responses for the rest of the stream, one answer at a time. clientv3 visits every watch for each answer in any case.

**Not chosen.** Delaying the confirmations depends on how long a client can pause, and would delay them for a program that uses clientv3's connection with its own stream.
