# Bug 2160: one segment that did not open stopped all checkpoints

**Found by** a model tester that read the code. A unit test confirmed it.

**Symptom.** After a restart, every read of one segment failed with a lasting `EACCES`. The member wrote no checkpoint, so its log would have grown until the disk was full.

**Cause.** After any error, maintenance first does the work that needs no space. Loading values is part of that work, and its next error deferred the checkpoint again.

**Fix.** After a failed step, loading waits until no other work remains.

**Cost.** A single transient error delays the loading too. Reads fetch those values on demand meanwhile.

**Test.** `storage.TestCheckpointsContinueWhileOneSegmentCannotBeLoaded`.
