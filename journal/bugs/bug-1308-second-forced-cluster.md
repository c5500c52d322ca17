# Bug 1308: the manual's second `--force-new-cluster` did nothing

- **Found by** two model testers.
- **Symptom.** The manual removed the flag from the configuration without a restart. After the next lost quorum the flag had no effect, and only a log line said why.
- **Cause.** Only a start without the flag removes the file `force-new-cluster`.
- **Fix.** The procedure now has that restart. A member that was started with the flag names the file in its status whenever it advises the flag.
- **Rejected.** Acting again at once, or once `before-force-TIME` is deleted. The member then has the files and arguments of one whose flag was left in its unit file,
  and which starts first after a power loss. That one would replace a working cluster, and lose the writes that only the others have.
- **Test.** `backup.TestStatusNamesFileThatPreventsSecondForcedCluster`, and the end of `TestForcedClusterServesGrowsAndIgnoresLeftoverFlag`.
- **Scripts.** The testers' scripts follow the former procedure, so they still fail. Their controls, which have the restart, hold.
- **Open.** Acting again after a graceful stop without a quorum is unsafe too. A member with a leftover flag that is restarted while it is cut off has that history, and would split a cluster that has a quorum.
  `backup.TestSecondForceActsWithoutStartWithoutFlagInBetween` is the expected failure.
- **Left to try.** Those arguments cover only the bare flag. A flag whose value names the cluster to replace would tell a new decision from a leftover one, because each forced cluster has a new ID.
  A second start with etcd's bare flag would still do nothing.
