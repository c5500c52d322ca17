# Bug 2390: with commits over 2 s, a new Go client behind a proxy never gets a session (fixed)

**Found by** a model tester, on real processes, as a regression of the fix of [bug 2342](bug-2342-lost-retirement-blocks-writes.md). No release has it.

**Symptom.** Every fsync of all members took 2.2 s. Of a new client's 47 puts with a timeout of 4 s, none succeeded. Before that fix, 14 did.

**Cause.** The client canceled its `Open` call after 2 s and repeated it. The retry needed a whole commit within the rest of the caller's timeout, and the next caller started at 2 s again.
`Retire` was canceled in the same way, after 250 ms. It outlasts its callers, so it ended once the doubled timeout exceeded a commit, but all writes waited for that.

**Fix.** The first call of either method continues beside its retries, and the first result counts. So a slow cluster needs one commit for it again. At most two calls run at once.
In the tester's case, 6 of 12 puts succeeded (one run). The others timed out, as did one of two puts of the stock client.

**Cost.** A slow cluster still gets retries, and unused sessions. If the first call is lost and commits are slow too, the caller of that `Open` may time out. The next caller makes a new first call.

**Test.** `failover_test.TestRetryDoesNotDiscardTheResponseOfASlowCall` fails without the fix, for both methods.
