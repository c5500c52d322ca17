# Bug 697: a drain gave idle watches an earlier write, or ended them as compacted

- **Found by** a model tester of the second fix of [bug 412](bug-412-loss-on-all-links.md). No release has it.
- **Symptom.** About 16 streams on a follower with 10 Mbit/s each had a busy watch, and an idle one without a start revision.
  14 idle watches got a put from before their creation. After a compaction, 11 ended as compacted.
- **Cause.** That fix ended a moved stream without its backlog, and so without the progress behind it. clientv3 resumes a watch that has received nothing *at* its "created" revision.
- **Fix.** That fix is undone.
- **Cost.** Under 30% loss, moved streams were again over 40 s late. The third fix of bug 412 discards the backlog but keeps the progress.
- **Test.** `TestDrainOfABackloggedStreamDeliversNoEarlierWrite` fails with the undone fix.
