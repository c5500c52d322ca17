# Bug 1643: TestClientsMoveAtABoundedRate/end_of_forwarding failed on a busy machine (fixed in the test)

**Found by** a model developer, once, under `-race` at a load average of 68. Its streams had ended during the set-up.

**Probable cause.** A member ends its forwarded streams at once when their target stops serving, and the test counted those against the time since its own fault.
A delay of 300 ms or a cut at the target ended 600 of 600 streams in each of four runs, in 0.5.0 as in the current code.
Load alone did not repeat the failure: under `-race`, 23 runs of each passed on shared cores, and 9 of each with pauses of the process.

**Fix.** The test repeats its set-up, up to three times, until all streams are open at the fault. Its bound is unchanged. With a delay at the target during the first attempt, it passed 3 of 3.

**What remains.** The test still fails if the target stops serving between the fault and the member's return to serving.

**Later, the repetition was removed.** The set-up has one attempt, in which every stream must open. The two targets ignore slowness until then, and react as usual from the fault on.
