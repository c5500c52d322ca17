# Bug 311: a member did not start although it could repair itself

Found by model testers (leads; storage).

**Symptom.** After `EIO` in a free or cold file the start was repeated for ever. A restored directory without its checkpoint made the member exit.

**Cause.** Recovery read the header of every file and failed at any error. The missing checkpoint counted as a broken invariant.

**Fix.** The headers of listed cold segments are not read. An unreadable file that is not listed is deleted if the marker proves that the log ends before it. The restored directory is quarantined.

**Limit.** After a reboot there is no marker, and an unreadable file may be the log's last segment, on all members at once. The member then keeps trying, and status names the replacement.

**Tests.** `TestUnreadableFileIsSkippedOnlyIfTheMarkerProvesItFree` in `internal/storage`, and `TestRestoredDirectoryWithoutCheckpointIsQuarantined` in `internal/backup`.
