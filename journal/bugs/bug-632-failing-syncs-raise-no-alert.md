# Bug 632: failing syncs on all members raised no critical alert

- **Found by** a model tester, with a real Prometheus. With failing syncs on all three members, no alert fired within 7 minutes. With syncs of 20 s on two of three, `/health` often passed.
- **Cause.** A member whose start is repeated exported none of the series that the alerts use. A sync counted as blocked only from its fifth second, so the state ended after each one.
- **Fix.** `steadykv_disk_failing` is exported before the start, and `SteadykvDiskKeepsFailing` uses it. The critical `SteadykvNoMemberStarted` fires after 3 minutes in which no running member has started. After a sync of 5 s, the next one counts as blocked from 1 s, and `SteadykvCommitsBlocked` bridges gaps of 30 s.
- **Tests.** `TestFailingSyncsAreExportedWhileTheMemberCannotStart` in `internal/app/server`, and `TestDiskStaysBlockedBetweenLongSyncs` in `internal/node/member`. The first two rules were checked once with `promtool test rules`, which CI does not run.
- **Cost.** `SteadykvCommitsBlocked` fires after 90 s instead of 60 s.
