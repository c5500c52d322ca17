# Bug 713: the unknown log of an earlier release counted as empty

A model tester found that `accept-unverified-disks` gave up the writes of a running, cut-off voter on an earlier release, whose status has no log position.
The command now fails unless the recovering members hear that voter: `TestLogOfUnheardEarlierReleaseIsUnknown`.
[Bug 712](bug-712-recovery-beside-cut-off-voter.md) has the cost and the limits.
