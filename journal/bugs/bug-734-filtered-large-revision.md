# Bug 734: a watch that filtered out a large revision got an earlier write after a move

- **Found by** a model, with a random test of how clientv3 resumes, while it worked on [bug 412](bug-412-loss-on-all-links.md). 04687cf has it too.
- **Symptom.** A watch with `WithFilterDelete` and no start revision had received nothing when 10,240 keys of its range were deleted at once.
  After a graceful restart of its member, it got the 128 puts of the revision before its creation.
- **Cause.** A large revision is queued unread, and counted as the watch's last event even if its filters accepted nothing. So the stream's end omitted the
  progress for that watch, and clientv3 resumes a watch that has received nothing *at* its "created" revision.
- **Fix.** A response that turns out empty restores the watch's last revision. If the stream has already finished, clientv3 gets progress in its place.
- **Cost.** 8 bytes for each queued response.
- **Tests.** `TestWatchThatFiltersOutALargeDeletionResumesAfterItsCreation` and `watch.TestWatchesResumeExactlyAfterRandomBacklogsAreDiscarded` fail without the fix.
