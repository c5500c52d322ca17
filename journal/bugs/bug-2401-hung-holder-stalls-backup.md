# Bug 2401: a peer's hung disk stalled a continuous backup

**Found by** a model tester that read the fix of bug 2321.

**Symptom.** The only member that kept a stopped writer's compacted changes had a hung disk. Through a healthy member, three increments timed out, and the timeline ended after 30 s.
The writes of those 30 s were in no timeline. With read errors instead, the timeline ended at the first attempt.

**Cause.** An increment read compacted values as a client's request does: it waited 11 s for the disk, which outlasts the writer's first three timeouts, and repeated no failed read.

**Fix.** The member with the changes repeats such a read until no value has arrived for 2.5 s, whatever the error. For 10 s after that it fails quickly, because the writer asks each endpoint before it gives up.
If a peer has forwarded the call, the failure ends the timeline, also in the middle of a stream. A single member does not end it for a hung disk, because it could not send a full backup either.

**Rejected.** A timeout in the forwarding member cannot tell a hung disk from a peer that counts millions of changes, and misses a hang after the first chunk.

**Cost.** A disk that hangs for 2.5 to 11 s during such a read now ends the timeline. A corrupted value ends it 2.5 s later than before.

**Tests.** `TestHungDiskOfHolderDoesNotStallAnIncrementAtAnotherMember` and `TestShortReadErrorOfHolderEndsNoTimeline` in `test/faults`.
