# Bug 302: disks fill without `NOSPACE` (partly open)

Found by the model testers `storage`, `stress` and `contracts`, on disks of 128-512 MiB.

| Cause | Fix | Test |
|---|---|---|
| Txns without a put bypassed the growth window | A command above 1 KiB counts with its length | `TestPauseDelaysLongCommandsWithoutPuts` |
| The capacity used `Bsize` | It uses `Frsize` | `TestBlockCountsAreInFragments` |
| A full member passed `/readyz` | It fails | `TestBlockedDisksOfAMajorityAreReported` |
| A catch-up, and Txns under the alarm, wrote garbage faster than it was freed | Near the reserve, each member's log grows in steps that wait for maintenance | `TestCatchUpFromTheLogFillsNoDisk`, `TestTxnsWithoutPutsFillNoDiskUnderTheAlarm`, `TestAppendBudgetKeepsGarbageFromFillingTheDisk`, `TestAppendBudgetLimitsFollowerAndLeader` |
| An import kept deleted keys until its cursor reached them | Above 80% of the capacity it discards the keys from its cursor on | `TestImportOfReplacedKeysFillsNoDisk`, `TestImportDiscardsEarlierKeysOnASmallDisk` |

The test of Txns under the alarm depends on a race, and also passed twice without the fix.

**A first attempt failed** in 6 of 44 runs, with a limit on the used bytes only. Free files count as unused, but the log cannot grow into them.
The limit now also follows the file system's available bytes, and 80 of 80 runs passed.

**Cost.** From 84% of the capacity, a member's appends pause while it cleans, and so do commits if it leads. An import on such a disk receives
unchanged keys and their history again. The discard is a new catch-up record, which the replay of earlier releases skips.

**Open.** A disk that another program has filled, or that is smaller than the others' data, has no room for the checkpoint that would free its
garbage (`TestFullDiskFreesItsGarbage`, expected to fail). Deleting compacted segments without a checkpoint was tried, and
[removed](bug-657-segments-deleted-without-checkpoint.md) because it lost data.

**A reserve that is released at the first `ENOSPC`** was tried on the simulated disk, with 38 segments in use. A checkpoint waits until the log is durable, so the
buffered entries take the reserve first: with 2, 6 and 18 segments buffered, reserves of 2, 4 and 16 segments gave no checkpoint, and 4, 8 and 32 did. No size helped
once another program took the released space. It was not kept: it would permanently take more than `--max-unsynced-bytes`, up to 512 MiB, plus a checkpoint from every disk,
and fix neither a program that keeps writing nor a disk that is too small.
