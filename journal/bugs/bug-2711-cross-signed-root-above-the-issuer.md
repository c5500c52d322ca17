# Bug 2711: a cross-signed root above the peers' issuer went unnoticed

- **Found by** a model tester of the fix of [bug 2623](bug-2623-cross-signed-peer-authority.md). The code before that fix has it too.
- **Symptom.** `--peer-trusted-ca-file` has an issuer and its root, which the clients' root has cross-signed. A client that presented only its leaf copied the store (2 of 2).
- **Cause.** Only the end of the dialer's chain was tested, and the dialer chooses where that is.
- **Fix.** Every certificate of that file is tested, against `--cert-file` and `--trusted-ca-file`.
- **Test.** The end of `config.TestPeerKeyIsCheckedIfTheOwnChainShowsACrossSignedAuthority`. The tester's script holds.
