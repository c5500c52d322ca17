# Bug 1218: a stop of `backup run` omitted the last changes, and exited with 0 (fixed)

- **Found by** a model tester.
- **Symptom.** Beside one frozen or isolated member of five, a quarter of the stops lacked the last write.
- **Cause.** The last increment had its own code, with one attempt on whichever member came next, and only logged a failure.
- **Fix.** That code is gone. After the signal the ordinary loops continue, with their retries, until an increment that was requested after it is stored and a check finds it restorable.
  That includes a full backup if there is none. After 15 s the process exits with an error. More attempts alone were rejected: an increment without an intact chain saves nothing.
- **Cost.** A stop without the cluster or the location takes 15 s instead of at most 5 s. A stop soon after a start fails if the chain takes longer than that to read.
- **Tests.** `backup.TestStopBesideFrozenMemberSavesEveryEarlierWrite`, `TestStopWithoutClusterFails` and `TestAgeAndStopShowThatNothingIsRestorable`.
