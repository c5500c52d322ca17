# Bug 947: a backup writer's clock that went back deleted or hid backups (fixed)

- **Found by** a model that read `archive/retention.go` and `archive/plan.go`, and reproduced it with object names.
- **Symptoms.** After one full backup under a clock in 1970, as on a machine that boots without a time source, retention deleted all earlier backups, and `--at-time` found none of them.
  If a new timeline began while the clock was behind, the default restore silently selected the end of the earlier one.
- **Cause.** Both assumed that the times of objects rise with their log indexes.
- **Fix.** Retention stops at the first full backup within `--keep`. A time selects the closest earlier object. A later timeline with a higher revision is the latest, whatever its times.
- **Bound.** A clock that is ahead expires backups early, as that much downtime would. The latest full backup and its increments stay.
- **Tests.** `archive.TestBackupsOutlastPeriodWithWrongClock` and `TestLatestStateIsInNewTimelineAfterClockWentBack` fail without the fix.
