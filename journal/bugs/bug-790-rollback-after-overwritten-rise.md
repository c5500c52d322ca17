# Bug 790: after an overwritten version rise, the former leader cannot go back

**Found by** a model tester, in 3 of 3 runs at each of d2d068d, 158964e and 04687cf. The runs without a rise passed.

**Symptom.** The leader stored the rise and crashed before a follower had it. A member with `--max-cluster-version=1` then held the version, and the entry was overwritten.
All five members reported cluster version 1, and four went back to 0.2.0. That release refused the former leader's directory: "newer format: version 3".

**Cause.** `formatFile` raised the directory's version before the log stored the entry, and did not lower it when the entry was overwritten.

**Options.**

| Option | Result |
|---|---|
| End the promise of a rollback when the rise is proposed | No code, but a cluster that shows version 3 would have a member that cannot go back. |
| Raise the format only when the rise is applied | By reading, 0.4.0 panics on a configuration of version 4 that is still in its log. |
| Lower the format once the rise is overwritten | Chosen. Recovery decodes no overwritten entry, so 0.4.0 needs no checkpoint in between. |

**Fix.** `formatFile` records the index of the first configuration entry of each version. Maintenance lowers the file to the applied version when the log has no entry
of a higher one, the overwriting record is durable and no import runs. The first attempt recorded only one index, and missed the rise in a process that had also formed the cluster.
A graceful stop lowers it too: on a loaded machine, the test once stopped a member before its maintenance had run.

**Test.** `upgrade.TestOverwrittenRiseLetsEveryMemberGoBack` hangs the disks of three of five members as the leader proposes the rise, kills all, and takes them back to ce72930 under load.
It fails without the lowering. `storage.TestFormatVersionFallsOnceAnOverwrittenRiseIsDurable` fails if the lowering precedes the sync.
