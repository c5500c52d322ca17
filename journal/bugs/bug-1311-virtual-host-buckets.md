# Bug 1311: no backup to an S3 service with only virtual-host buckets (fixed)

- **Found by** a model tester, with a mock service.
- **Symptom.** Every `steadykv backup` command failed with the service's 403.
- **Cause.** The library puts the bucket in the path, except for a few services that it knows.
- **Fix.** `--s3-virtual-host` selects the other style. Like the endpoint and the region, it describes the service.
- **Rejected by reading.** A second attempt in the other style: a service that ignores the host name answers it with its list of buckets, so a mistyped bucket could look empty, and the prefix would be used as the bucket.
  An endpoint that starts with the bucket's name: `backup.example` with the bucket `backup` is a valid path-style setup.
- **Test.** `archive.TestServiceWithOnlyVirtualHostBucketsOpens`. It replaces an expected failure that required the second attempt.
