# Bug 718: a forwarded watch stream lost its first request, and hung

- **Found by** the long check, in `TestRandomFaults/5`. 04687cf has it too.
- **Symptom.** After a short outage, no watch of a clientv3 with one endpoint received anything again. With 100 such clients and 14 isolations,
  it showed in one of six runs, and in two of four on 04687cf.
- **Cause.** A member forwarded the stream to a peer that had just stopped serving. It took the refusal for a call that had sent nothing, and routed the stream again.
  The create request had already been consumed, and clientv3 sends no other until that one is answered.
- **Fix.** Such a refusal ends the stream, and the client resumes it.
- **Test.** `TestForwardedWatchThatItsPeerRejectsEnds`. A model tester's runs with isolations failed 17 of 34 times before the fix, and none of 34 after it.
- **Cost.** One more reconnection of the stream.
