# Bug 302: disks fill without `NOSPACE` (partly open)

- **Found by** the model testers `storage`, `stress` and `contracts`, on disks of 128-512 MiB.
- **Fixed.** Txns without a put bypassed the growth window; a command above 1 KiB now counts with its length (`TestPauseDelaysLongCommandsWithoutPuts`). The capacity used `Bsize` instead of `Frsize` (`TestBlockCountsAreInFragments`). A full member passed `/readyz` (`TestBlockedDisksOfAMajorityAreReported`).
- **Cost.** Near a full disk, a long Txn without puts can wait or be shed.
- **Open, for lack of time.** An import keeps deleted keys until its cursor reaches them (`TestImportOfReplacedKeysFillsNoDisk`). A catch-up from the log ignores space. Nothing pauses Txns without puts under the alarm. A full disk has no room for the checkpoint that would free it.
