# Bug 410: permitted users were refused

- **Found by** the model tester `access`.
- **Causes:** a lagging member applied an old revocation to a newer watch, and made its local denial of `Status` final. A revoked serial number was compared with the authorities' too.
- **Fix:** a watch is created on current auth state, and a denial of `Status` is confirmed. An authority is revoked only by a list of the other authority that issued it.
- **Tests:** `TestRevokedSerialOfTheRootRejectsNoOtherCertificate` and `TestIntermediateAuthorityIsRevokedOnlyByItsIssuer`. The other two parts share the code and the tests of bugs 213 and 214.
- **Cost:** without a quorum, a denied `Status` fails with `Unavailable`.
