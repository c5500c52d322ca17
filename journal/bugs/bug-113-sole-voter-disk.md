# Bug 113: a disk from the time of one voter elected itself

**Found by** the model tester `known`.

**Symptom.** After a reboot on such a copy, a member of three served old values and acknowledged writes, with all links up.

**Cause.** It compared only the cluster ID with its peers.

**Fix** (`internal/node/member/mismatched_directory.go`). Before a sole voter starts, it asks its listed peers and its learners. It exits if one of its own cluster is unknown to it,
or has committed beyond its log, and also when an unknown member dials it. If its disk is unverified, it waits for listed members that it [never had](bug-619-old-copy-after-removals.md).
It does not catch up: had it once elected itself, it would have other entries than the cluster with the same indexes and terms. The operator empties the directory.

**Tests.** `TestDiskOfFormerSingleVoterDoesNotElectItself` and `TestLastMemberRebootsWithFlagsThatListRemovedMembers`. The tester's case holds.

**Cost.** After a reboot a sole voter listens for 600 ms, and an unreachable learner delays any start by 2 s.

**Limit.** If the flags list no member that the copy lacks, and no peer is reachable, the start equals the reboot of a cluster of one. The member serves until
it is dialed. No fix is possible, because it must serve in the second of these histories, and has the same disk, flags and messages in both:

1. The volume was copied, the cluster grew, and the machine rebooted on that copy while the others are down.
2. The power failed at the time of the copy.

A block-level copy keeps inode numbers and file times, and an image of the machine includes any file outside the data directory. Without a reboot, the marker makes the copy stale.

**Second fix.** The [host record](../host-record.md) makes a copy of the volume stale after a reboot too, so the limit holds only for an image of the whole machine (`TestCopyOfSingleVoterDoesNotServeWhileItsPeersAreDown`).
