# Bug 1700: an import across a rollback with a reused term has a wrong history (partly fixed)

- **Found by** a model tester, with real processes. Fourteen quick reboots put the term ahead of the clock, a replica began an import, and the voters returned to snapshots within that lead.
  The replica then had the right latest values, but 10 to 17 of 400 keys were outdated or missing at an old revision.
- **Cause.** The rollback's term was below the abandoned one, so no recovery entry excluded the imported entry.
- **Fixed: with a further power loss.** That trigger was a regression of bug 1600's fix, which took "not excluded" for a proof. `ProvesAncestry` now needs a recovery whose previous entry has exactly the imported term, or a list without recoveries.
  The tester's script held in 3 of 3 runs, and failed in 3 of 3 before. Three triggers of bug 1600 still received 33 to 34 MB. The test is a case of `raft.TestRecoveryListProvesAncestry`.
- **Cost.** An import starts again if an ordinary election and then a power loss lie between two of its chunks.
- **Open: without that power loss.** No skip separates the chunks, so nothing is discarded. 0.5.0 has it too. The expected failure is `snapshot.TestImportKeepsNoAbandonedVersionOfReusedTerm`.
  A fix left to try: discard the keys if the source of the cutover lacks an imported version.
