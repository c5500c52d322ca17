# Bug 2300: missed restored members served after a return that left no `conflict` (fixed)

- **Found by** a model tester, in the fix of [bug 852](bug-852-restored-members-outlast-return.md).
- **Symptom.** A restore reused one peer URL. The operator returned to the old cluster, which had never met the restored one, and two missed members started again. Both clusters served, although the restored members queried the old ones.
  The same happened without a return, if an old majority booted while the member at the common URL was down.
- **Cause.** Only a reinstated cluster stopped a restored one that replaces it by ID. The old cluster was expected to stop, but it asks only at the common URL.
- **Fix** (`Identity.isHiddenFrom`). A restored member stops if a voter of the replaced cluster is established, and no member of its own runs at a URL which that cluster lists.
  It counts its sessions, its peers' sessions and their answers. A voter at one of its own peer URLs does not count, because that may be one machine that returned to an image.
- **Cost.** A real restore stops if an old majority serves while every restored member at a reused URL is down or loading. Clients of the old cluster then read older data. Both keep their data.
  Restored members that already run serve until their next query, at most 3 s later.
- **Not tried.** Letting the restored members stop the old cluster with a dial. That would also stop a return on purpose, and let a drill's dial stop production.
- **Tests.** `backup.TestMissedRestoredMembersStopAfterReturnWithoutConflictFile` and `formation.TestRestoredClusterStopsOnlyIfItsSourceCannotFindIt`.
