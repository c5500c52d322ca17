# Bug 1550: a drill at a URL that its backup lacks stopped production

- **Found by** a model tester, in the fix of [bug 1204](bug-1204-old-cluster-outlives-restore.md).
- **Symptom.** One of three restored members had the peer URL of a stopped replica that was added after the backup, and started last. Every production voter exited.
- **Cause.** The URL listings stopped a serving cluster, although a restore cannot know such a cluster and so cannot exit for it. The other two founders got no dial and asked nobody.
- **Fix.** `Replaces` counts only member IDs again, as in release 0.5.0. A listing stops only a member that is starting, while no member of its cluster reports that it serves.
  A member that serves beside the restored cluster raises its listing to that cluster's epoch, so later restarts are safe too.
- **Rejected.** A check by each founder that joins late: the drill exists by then. Stopping a running member without a leader: every election would be a risk. Undoing the fix of 1204: returning machines would serve again.
- **Tests.** `backup.TestDrillAtURLThatItsBackupLacksDoesNotStopProduction` and `formation.TestRestoreReplacesClusterThatListedItsURLEarlier`.
- **Cost.** Part of bug 1204 is open again.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted the listings. The drill now stops, and the process test remains.
