# Bug 1301: `backup run` kept its first TLS files (fixed)

- **Found by** two model testers.
- **Symptom.** After a rotation, it neither saved nor exited.
- **Cause.** It read the files once.
- **Fix.** It reads them for each connection.
- **Test.** `backup.TestWriterUsesRotatedTLSFiles`.

[Bug 1300](bug-1300-backup-keeps-old-secrets.md) has the change that it shares with other bugs.
