# Bug 1571: TLS files and S3 keys from a pipe no longer worked (fixed)

- **Found by** a model tester of the fix of bugs 1300 and 1301, which caused it. No release has it.
- **Symptom.** `snapshot save --cacert <(...)` and `backup list --s3-credentials-file <(...)` failed.
- **Cause.** The files were read at the start, and again for each connection or request. The second read of a pipe is empty, and the first result was not kept.
- **Fix.** The commands use the members' `config.WatchFiles`, which reads a file again only after a change, and keeps the last valid version. A pipe never counts as changed, because
  opening a named one again would block. `--cacert` is watched apart from `--cert` and `--key`, so one may be a pipe while the other rotates. All clients of a command share the result.
- **Cost.** A `stat` for each connection or S3 request, in place of a read. Deleting a file no longer stops a running command from using its keys.
- **Tests.** `main.TestS3CredentialsFromPipeServeEveryRequest` and `TestAuthoritiesFromPipeOutlastRotationOfCertificate`.
