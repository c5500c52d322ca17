# Bug 1050: a member on a capped link stays behind after its import (open)

- **Found by** `steadykv-bench catch-up --scale 0.1 --link-rate 5000000 --baseline-fsync --compaction-interval 90s --empty-disk`, on a machine that other work often starved.
- **Symptom.** The import ends after about 68 s, as at `0be5d97`, and the member is promoted. It then receives 4.8 MB/s, but follows the log at only 1 to 4 MB/s, mostly below the write rate of 3.1 to 3.6 MB/s.
  It was never ready, within 120 to 280 s. No response was wrong.
- **Commits.** Five runs of five failed: two after `c4305615`, one of an earlier form of it, one of `abf05e5c` and one of release 0.4.0. The run of `0be5d97` on an idle machine had passed. The full size was not run again.
- **Cause.** Unknown. The member reports 11 to 17% of loss at the token bucket, and the leader's link is in UDP mode, so repeated packets may take the other half of the link.
- **A wrong guess.** Starvation had turned entry forwarding on in the first three runs. The other two failed without it.
- **Test.** None but that command.
