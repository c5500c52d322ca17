# Bug 763: a version 1 revocation list revoked nothing

**Found by** a model tester, with the list that `openssl ca -gencrl` writes without `crlnumber`.

**Symptom.** The list stopped start-up. On a reload the member only logged a warning, and kept accepting the revoked client.

**Cause.** `x509.ParseRevocationList` rejects version 1, and a failed reload keeps the previous list. A PEM file that also held a certificate failed likewise.
A truncated list after a whole one was skipped without any error, which dropped its revocations.

**Fix.** `x509.ParseDERCRL` reads what that function rejects, certificates are skipped, and a malformed PEM list is an error.

A malformed file still keeps the previous list, as an [unreadable one](bug-210-unreadable-tls-files.md) does. etcd refuses the handshake instead. With one empty or half-written file on
all five members, that would refuse every new client and peer connection.

**Tests.** `TestReloadedVersion1ListRevokesCertificate` and `TestMalformedRevocationFileIsAnError`.

**Cost.** A file with a malformed PEM list beside a valid one now stops start-up.

A byte order mark made a member skip the first of several PEM lists. It is now removed.
