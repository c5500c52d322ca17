# Bugs 657, 658 and 659: a full disk deleted segments that its checkpoint listed

Found by model helpers with the simulator, and by a model tester. The cause was an attempt to fix bug 302, which no release has.

**Symptoms.** At first, a crash before the compaction was durable left damaged values on an intact disk. With that corrected:

- 657: the replay compared a deleted value, for which an earlier release had logged no result. Every member stopped there, and all later writes were lost.
- 658: release 0.2.0 quarantined a directory that lacked a listed segment.
- 659: a compaction freed nothing until another entry was logged.

**Cause.** The deletion assumed that a replay, by any release, needs no value that a later compaction removes.

**Fix.** The deletion is removed, with the restart and import that depended on it. Only a published checkpoint frees a segment.

**Cost.** A full disk again needs an operator, so that part of bug 302 is open.

**Test.** `TestFullDiskKeepsEverySegmentOfItsCheckpoint` in `internal/storage`.
