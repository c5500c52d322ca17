# Bug 2340: slow readers of range streams delay and fail other lists at a proxy (fixed)

**Found by** a model tester, on real processes, as a regression of an attempt at [bug 1515](bug-1515-floods-through-a-proxy.md). No release has it.

**Symptom.** Beside 40 slow readers at an idle proxy, a list of 100 KB took 900 ms instead of 3 ms. Every list of one key under the streams' prefix failed with `too many requests`.

**Cause.** A stream held a quarter of the scan budget for a second, also while it waited for its client. Streams and ranges of one prefix also shared their predicted size.

**Fix.** The attempt is undone: it had gained only 5 ms of a put's median in a flood. Both lists have a median of 2 ms in the tester's case again (one run).

**Test.** `proxy_test.TestUnreadRangeStreamsFailNoList` fails without the fix.
