# Bug 654: a watch that had ended as compacted was also canceled for a lost value

**Found by** a model developer with the simulator (three seeds of about 27,000).

**Symptom.** After the response with `compact_revision`, a watch got a cancellation that named a damaged value at a revision that it had not reached. No event was lost or wrong.

**Cause.** The queue held unloaded events and then that cancellation. When the events turned out to be compacted, the cancellation was kept as the answer to the client's own, with its reason.

**Fix.** It loses its reason, whichever that was.

**Test.** `watch.TestCompactedWatchGetsNoSecondReasonForItsEnd`. The three seeds pass on their commits with the fix.

**Cost.** None.
