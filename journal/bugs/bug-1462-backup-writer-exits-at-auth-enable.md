# Bug 1462: `backup run` can exit when auth is enabled

**Found by** a model developer, whose upgrade test failed in 1 of about 80 runs on a busy machine.

**Symptom.** A writer of release 0.5.0 had valid credentials. It exited with `user name is empty` just as `auth enable` ran, so the backups stopped.

**Cause.** clientv3 logs in before each stream. While auth is off it gets no token, and auth was enabled before the stream arrived. The writer takes that error for missing credentials, which end it.

**Fix.** The request for a segment is repeated once after that error, with a new login. A writer without credentials still exits.

**Test.** `TestSegmentDownloadSurvivesEnablingOfAuth` fails without the fix. It uses a mock connection; the race itself was not repeated on real processes.
