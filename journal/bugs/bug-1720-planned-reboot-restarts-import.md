# Bug 1720: a planned reboot of the voters restarted an import (fixed in cluster version 5)

- **Found by** a model tester, as a regression of the first fix of [bug 1700](bug-1700-import-across-reused-term.md). A replica received 42 to 43 MB instead of 12 to 13 MB, in 4 of 4 runs.
- **Cause.** The stopping leader hands off, so the recovery's previous term was not the imported one, and `ProvesAncestry` had no proof.
- **Fix.** If the chunks on both sides of a skip of terms are from cluster version 4 or later, the import needs no such proof. The cutover finds abandoned versions by the source's revision gaps.
- **Cost.** An importer's checkpoint has two more bytes if its last chunk is from cluster version 5. Earlier releases cannot join such a cluster anyway.
- **Remains.** Cluster version 3 has no gaps. In version 4, a checkpoint cannot record the chunk's version, so an importer that restarts from one after its last chunk needs the old proof too.
  `raft.TestRecoveryListProvesAncestryAcrossHandoff` is the expected failure. Accepting any later previous term would bring back wrong answers in version 3.
- **Tests.** `snapshot.TestImportAcrossElectionsAndLosslessRecoveryDiscardsNoKeys` and `faults.TestImportAcrossPlannedRebootRepeatsNoKeys`.
  Without the fix, the last one's replica received 36 MB for a store of 17 MB. `sim.TestImportAcrossPowerLossDiscardsNoKeys` has a planned reboot too, but its seeds pass without the fix.
