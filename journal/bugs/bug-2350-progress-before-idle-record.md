# Bug 2350: requested progress makes an idle watch of clientv3 3.5.7 end as compacted

- **Found by** a model tester that read the fix of bug 1274, which caused it. No release has it.
- **Symptom.** A watch from revision R+1 requested progress and got R. After a compaction and a restart of its member, it ended as compacted.
- **Cause.** That client resumes at the progress revision, but the watch's idle record began at R+1.
- **Fix.** The check that permits progress at R also begins the record there. R does not change the watch's range, so the record stays true.
- **Test.** `watch.TestClient357ResumesAtProgressBeforeItsStartAfterACompaction` fails without the fix. The tester's script passes with it.
