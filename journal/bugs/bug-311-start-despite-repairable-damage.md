# Bug 311: a member did not start although it could repair itself

Found by model testers (leads; storage).

**Symptom.** After `EIO` in a free or cold file the start was repeated for ever. A restored directory without its checkpoint made the member exit.

**Cause.** Recovery read the header of every file and failed at any error. The missing checkpoint counted as a broken invariant.

**Fix.** The headers of listed cold segments are not read. An unreadable file that is not listed is deleted if the marker proves that the log ends before it. The restored directory is quarantined.

After a reboot there is no marker, so an unreadable file may be the log's last segment; and a bad sector in the checkpoint or the tail was retried for ever too. After ten failed starts the member now asks its peers, and quarantines its data if a majority of the voters serves without it. An outage of shared storage therefore changes no file.

An unreadable `format` failed the check for a later release's directory, which precedes recovery. It now leads to the same quarantine.

**Cost.** A member that quarantines its data needs a whole catch-up, and space for both copies.

An unreadable `identity` leads to it too, and moves with the data, as a corrupt one does. The member then asks the peers of `--initial-cluster`, which it would join.
They must be one cluster that lists its name and peer URL, and a majority of its voters must serve. Read errors can cause up to four quarantines before one repair ends, where they could cause one.

**Limit.** Without that majority, with peers of an earlier release, without space for a copy, or after four quarantines, the member keeps trying, and status names the replacement.
A device that fails so often needs one. Without its identity, a member cannot tell its own cluster from a later one with the same names and URLs, and joins that. It therefore [keeps the quarantine](bug-2562-quarantine-of-replaced-cluster.md).

**Tests.** `storage.TestMemberRepairsItselfWhicheverFileIsUnreadable`, `TestUnreadableIdentityIsQuarantinedOnlyWhileTheOthersServe` and `TestUnreadableCheckpointIsQuarantinedOnlyWhileTheOthersServe` in `test/faults`, `TestUnreadableDataIsQuarantinedOnlyIfReplaceable` and `TestUnreadableFileIsSkippedOnlyIfTheMarkerProvesItFree` in `internal/storage`, and `TestRestoredDirectoryWithoutCheckpointIsQuarantined` in `internal/storage/backup`.
