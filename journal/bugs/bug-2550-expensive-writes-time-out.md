# Bug 2550: a flood of expensive writes times out instead of being rejected (fixed)

- **Found by** a model tester, on real processes. Release 0.5.0 has it too.
- **Symptom.** 3,000 callers with a timeout of 1 s sent Txns that sort 3,000 keys and put one. Thousands timed out, with an unknown outcome, instead of failing with `too many requests`.
- **Wrong guess.** The gate's test of the deadline was suspected. But its queue was often empty, and a goroutine profile had 2,694 of the calls waiting for the memory of their responses.
- **Cause.** A write leaves the gate before it waits for that memory or for the applier's budget. Those queues rejected only scans, so a write got its turn with no time left.
- **Fix.** Before its proposal, a write follows the rule of scans there: it is rejected once a fifth of its timeout remains, and its flow's excess is then rejected on arrival.

Three members and the callers shared four CPUs of a busy machine, for 15 s, in alternating runs:

| Build | Succeeded | Timed out | Of those, applied |
|---|---|---|---|
| Before | 3,563 and 3,693 | 38,858 and 39,204 | 2,232 and 2,206 |
| After | 6,203 and 6,419 | 127 and 389 | 1 and 2 |

No call after the eighth second timed out with the fix.

- **Cost.** A write that would have got its reservation and committed in the last fifth of its timeout now fails, without an effect.
- **What remains.** The one call at the head of each such queue is not rejected, and neither is a write that waits for a processor to measure its cost ([bug 2751](bug-2751-unequal-shares-of-write-floods.md)).
- **Test.** `api.TestWriteThatWaitsForAReservationIsRejectedBeforeItsDeadline` fails for both budgets without the fix.
