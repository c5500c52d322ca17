# Bug 775: a race in clientv3 crashed the random fault test

**Found by** a model reviewer, in one run of `TestRandomFaults` on a busy machine.

**Symptom.** `panic: send on closed channel` in `broadcastResponse` of clientv3 3.7.4, in the test's process.

**Cause.** When a response meets a watch whose context has ended, clientv3 requests its cancellation. If the confirmation arrives before clientv3 has removed that watch,
it closes the watch's channel, and the next progress for the whole stream is sent to that channel. A client with added logging showed such a confirmation.
With a delay of 300 ms before the removal, the test had the same panic. Unlike in bug 683, the server only answers the client's requests.

**Fix.** The workload's clients drop the confirmations of cancellations that they requested, which never reach the history. Every other response passes, and the checks are unchanged.
With the same delay, the test passes.

**Test.** `workload.TestFilterDropsOnlyRequestedCancellation`.

**Cost and limit.** Only the tests changed. A clientv3 program that cancels watches and requests progress on one stream still has the race. It was not tried against etcd.
The server could avoid it by splitting progress after every cancellation, at one response for each watch.
