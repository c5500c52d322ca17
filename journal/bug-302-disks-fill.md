# Bug 302: disks fill without `NOSPACE`

Found by the model testers `storage`, `stress` and `contracts`, on disks of 128-512 MiB.

| Cause | Fix | Test |
|---|---|---|
| Txns without a put bypassed the growth window | A command above 1 KiB counts with its length | `TestPauseDelaysLongCommandsWithoutPuts` |
| The capacity used `Bsize` | It uses `Frsize` | `TestBlockCountsAreInFragments` |
| A full member passed `/readyz` | It fails | `TestBlockedDisksOfAMajorityAreReported` |
| A catch-up, and Txns under the alarm, wrote garbage faster than it was freed | Near the reserve, each member's log grows in steps that wait for maintenance | `TestCatchUpFromTheLogFillsNoDisk`, `TestTxnsWithoutPutsFillNoDiskUnderTheAlarm`, `TestAppendAllowanceKeepsGarbageFromFillingTheDisk`, `TestAppendAllowanceLimitsFollowerAndLeader` |
| An import kept deleted keys until its cursor reached them | Above 80% of the capacity it discards the keys from its cursor on | `TestImportOfReplacedKeysFillsNoDisk`, `TestImportDiscardsEarlierKeysOnASmallDisk` |
| Freeing segments needed a checkpoint, which needs space | A full disk deletes the compacted segments before the replay without one | `TestFullDiskFreesItsGarbage`, `TestPowerLossWhileAFullDiskIsFreed` |
| A full disk could not write the entries up to the compaction | The member restarts and imports, and the import deletes those segments | `TestFullSmallDiskRecoversOnceTheDataFits`, `TestFullDiskAsksForAnImportIfItCannotWriteTheCompaction` |

The test of Txns under the alarm depends on a race, and also passed twice without the fix.

**A first attempt failed** in 6 of 44 runs, with a limit on the used bytes only. Free files count as unused, but the log cannot grow into them.
The limit now also follows the file system's available bytes, and 80 of 80 runs passed.

**The first deletion was too early.** It did not wait until the compaction was durable, so a crash left damaged values on an intact disk.
Two model helpers found that with simulator seeds beyond the default ones. Only an import still deletes before its records are durable,
because a disk without space has no other way. The simulator does not run that path.

**Cost.** From 84% of the capacity, a member's appends pause while it cleans, and so do commits if it leads. An import on such a disk receives
unchanged keys and their history again. A crash in an import on a full disk can leave values that count as
damaged until the member has caught up. The discard is a new catch-up record, which the replay of earlier releases skips.

**Limit.** If another program takes the last byte and no compaction has emptied a whole segment before the replay, an operator must provide space.
A full member that has also filled `--max-unsynced-bytes` learns of no later compaction until it is restarted.
