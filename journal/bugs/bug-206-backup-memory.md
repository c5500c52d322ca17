# Bug 206: one backup exceeds the memory limit

**Found by** the model tester `stress`.

**Symptom.** A backup ended a member that was within its quota, if one key had a million versions or the values compressed well.

**Cause.** The scan finds a key's versions newest first and must write them oldest first, so it held a record and a copy of the key for each.
A step was also sized by stored bytes, and then decompressed at once.

**Fix.** A key with more than one batch of versions keeps only their IDs (`mvcc/long_chain.go`). A step ends at its decompressed size.
`HashKV` and export share the scan.

**Cost.** One more lookup for each version of such a key. Its IDs still take 16 bytes per version.

**Test.** `TestScanOfVersionsHoldsLittleMemory`. Both reproductions hold. They simulate the memory limit; no real cgroup was used.
