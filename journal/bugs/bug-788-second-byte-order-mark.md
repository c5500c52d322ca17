# Bug 788: a second byte order mark hid a revocation list

**Found by** a model tester. It was a regression of the fix of bug 763.

**Symptom.** With two concatenated PEM files that each had the mark, a client that the second revoked could write.

**Cause.** Only the first mark was removed, and the PEM decoder skips a block after one.

**Fix.** The mark is removed before every block. An indented or UTF-16 list was skipped too, and is now an error (`config.TestMalformedRevocationFileIsAnError`).

**Test.** The case "two marks" of `config.TestReloadedVersion1ListRevokesCertificate`.

**Cost.** None.
