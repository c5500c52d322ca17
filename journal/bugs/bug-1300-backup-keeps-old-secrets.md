# Bugs 1300, 1301 and 1310: `backup run` kept its first secrets, and truncated some (fixed)

- **Found by** a model reviewer (1300, 1310) and two model testers (1301).
- **Symptoms.** After a rotation of the S3 keys or of the TLS files, it neither saved nor exited. The manual's rotation also cut off kube-apiserver. A secret with `#` or `;` was cut there.
- **Cause.** Each file was read once, and the INI parser had its default comments, continuations and substitutions.
- **Fix.** The credentials file is read for each request, and the TLS files for each connection. A half-written file fails one attempt, which is repeated.
  What only a restart reads again ends the process when it is rejected: keys from the environment, and the authorities of the S3 endpoint. A comment now needs a space before it.
  The manual restarts the clients that do not reload, so the script of 1301 still prints that a kube-apiserver without that restart cannot reach the store.
- **Tests.** `backup.TestWriterUsesRotatedS3CredentialsOrExits`, `TestWriterUsesRotatedTLSFiles` and `main.TestCredentialsFileKeepsEachCharacterOfSecret`.
