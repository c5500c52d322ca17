# Bug 853: the host record lacks a founder's first peer for a moment (open)

**Found by** a model tester.

**Symptom.** A sole founder crashes just after its first added member has started, and its directory is wiped. It serves an empty store until that member dials it.

**Cause.** The [host record](../host-record.md) follows the configuration within 10 ms and one sync, and a member that has not started is not awaited.
A sync before the addition would therefore not suffice. The founder would have to await members that never started, or the entry that names the started member would wait for a second disk.

**Test.** `TestWipedFounderDoesNotServeIfItsRecordLacksFirstPeer` is the expected failure. It puts the earlier record back instead of timing the crash.
