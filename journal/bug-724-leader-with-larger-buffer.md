# Bug 724: a leader with more memory than its followers never stepped down

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** The leader's large packets were dropped during a hold-down of the health policy, and nothing committed for the 61 s of the run. The leader's `--max-unsynced-bytes` was twice its followers'.

**Cause.** A peer counted as a replacement only if its free buffer exceeded three quarters of the leader's limit, not of its own.

**Fix.** A peer also counts if its free buffer exceeds both the window and three times what it has received and not synced (`hasFreeBuffer`). No message changes.
The tester's script now measures outages of 0.16 to 0.42 s.

**Test.** `raft.TestFollowersWithSmallerBuffersDoNotKeepStuckLeader`.

**Limit.** A peer whose limit is at most the window of 16 MiB looks like one with a nearly full disk, and still does not count beside a larger leader.
