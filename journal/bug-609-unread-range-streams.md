# Bug 609: one client's unread RangeStreams block other clients

**Found by** a model tester of the clients.

**Symptom.** Large Ranges and all RangeStreams of other clients timed out, while the holder's connection carried other traffic.

**Cause.** `admission/progress.go` measures progress by connection, and each RangeStream reserves 6 MiB whatever its size.

**Open.** No fix has been attempted.

**Test.** `TestUnreadRangeStreamsBlockNoOtherClient` is an expected failure.
