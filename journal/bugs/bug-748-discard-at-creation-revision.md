# Bug 748: a drain's discard gave clientv3 up to 3.5.7 a write from before its watch

- **Found by** a model tester of the third fix of [bug 412](bug-412-loss-on-all-links.md). No release has it.
- **Symptom.** 14 and 8 of 240 watches without a start revision got the write of their "created" revision, when a drain discarded their event of the next one.
- **Cause.** Progress at the "created" revision replaced that event, and those clients resume *at* a progress revision.
- **Fix.** That first response is sent, and the discard begins with the watch's next one.
- **Cost.** One more response of each such watch precedes the end of the stream.
- **Test.** `watch.TestFinishWithoutBacklogSendsNoProgressAtRevisionOfCreation`.
