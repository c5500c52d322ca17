# Bug 2700: one write with a short timeout causes the rejection of writes with long ones (fixed)

- **Found by** a model tester, on real processes. It was a regression of the fix of bug 2550.
- **Symptom.** 500 callers of one client sent expensive Txns with a timeout of 30 s, and one with 0.5 s. Over half of the former calls failed with `too many requests`, though they would have succeeded in 2.5 s.
- **Cause.** One call that waited until its rejection time marked its flow as overflowed. Each arrival beyond 64 waiting calls was then rejected, whatever its own timeout. Scans had the same rule.
- **Fix.** The flow records the longest wait of a call that overflowed. An arrival is rejected only if it can wait at most twice that long (`fairness/turns.go`).
- **Result.** In one run of 5 s each, 3,059 calls with 30 s were rejected before the fix, and none after it. 1,703 and 2,142 succeeded.
- **Cost.** Calls with a longer timeout queue until one of them overflows. In the flood of bug 2550, one run each on a busy machine, 6,166 calls succeeded and 46 timed out before this fix, and 6,144 and 198 after it.
  That bug had about 39,000 timeouts, and 127 to 389 after its fix. No call after the eighth second timed out.
- **Test.** `fairness.TestOverflowRejectsOnlyCallsWithSimilarTimeouts` fails without the fix.
