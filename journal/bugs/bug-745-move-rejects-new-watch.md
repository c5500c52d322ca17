# Bug 745: a stream's move rejected the watch that it was creating

- **Found by** a model tester.
- **Symptom.** A clientv3 with a password added a watch to a stream with an expired JWT while its member moved streams. The watch ended with `request timed out`.
- **Cause.** A member confirms a denial with a linearizable read. The move canceled that read, and `createWatch` took every error but `ErrRedirect` for a denial.
- **Fix.** After any `Unavailable` error of that read, the stream ends without an answer, so that its caller repeats the watch.
- **Test.** `TestFailedConfirmationRejectsNoWatchOfClientV3`. On real processes with a 300 ms peer delay, 18 of 900 creations failed before, and none of 2,700 after.
- **Cost.** A timeout of that read makes the stream's other watches resume too.
- **Unchanged.** A caller that cannot resume its stream still gets the rejection after a timeout, and keeps its other watches: `TestConfirmationTimeoutKeepsTheStreamOfOtherClients`.
  By reading, a full read queue still rejects such a watch with `too many requests`.
