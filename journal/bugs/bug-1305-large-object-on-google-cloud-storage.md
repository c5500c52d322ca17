# Bug 1305: no object of 16 MiB could be written to Google Cloud Storage (fixed)

- **Found by** a model reviewer, with a unit test. Nobody has run the backup against that service.
- **Cause.** For that host name, minio-go's `PutObject` uses no multipart upload, and so rejects a stream of unknown size.
- **Fix.** Every service gets the parts through the library's `Core`. The upload also holds one part in memory instead of two.
- **Test.** `archive.TestLargeObjectIsUploadedInPartsToGoogleCloudStorage`, whose transport answers in the same process.
