# Bug 1241: metrics named keys and clients without credentials (fixed)

- **Found by** a model tester that ran Kubernetes with client certificates and without `auth enable`. The plain HTTP metrics port showed `/registry/secrets/NAMESPACE/` and client addresses.
- **Cause.** Three places hid names only while auth was enabled: the metrics of load, those of prefixes, and the errors in the status. Certificates restrict access without it.
- **Fix.** The condition is deleted. Metrics have ranks, and the status refers to the log and to `steadykv usage`.
  Showing names where the listener is as open as the client port was rejected: scraped series are stored and shown elsewhere, and an outdated member cannot know that auth is disabled.
- **Cost.** The labels `name` and `prefix` are gone.
- **Tests.** `quota.TestTopNamesAnOffenderBehindAProxyAndAWatcherOnAReplica`, the tests of `usage` and of the reserve in that package, and the lost values of `test/faults`.
