# Bug 1326: one critical alert fired falsely, and another stayed silent (fixed)

- **Found by** a model tester with Prometheus 2.42. A stopped target of the job `steadykv-backup` or `steadykv-proxy` fired `SteadykvMajorityDown`. With a limit of 1,024 descriptors, clients timed out at 70% use.
- **Cause.** A target that is down has only its job's name. The descriptor alert ignored the 336 that clients cannot use.
- **Fix.** `SteadykvMajorityDown` excludes jobs that end in `backup` or `proxy`. Requiring a member's metric in the recent past was rejected, because the alert would end during a long outage.
  `SteadykvMemberDown` still warns that such a target cannot be scraped, since a proxy has no other alert for that. The descriptor alert subtracts the reserve.
- **Tests.** `release.TestMajorityAlertSelectsOnlyJobsOfMembers` and `release.TestDescriptorAlertSubtractsTheReserve`. They read the expressions; no Prometheus evaluated the new rules.
