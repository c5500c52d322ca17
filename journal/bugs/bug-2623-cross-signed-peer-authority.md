# Bug 2623: a cross-signed peer authority counted as separate (partly fixed)

- **Found by** a model tester of the fix of [bug 2570](bug-2570-peer-authority-below-the-clients.md). The code before that fix has it too.
- **Symptom.** One self-signed authority issues for members and clients, and `--trusted-ca-file` has only a root that has cross-signed it. A user without a role copied the store through the peer port (2 of 2).
- **Cause.** A self-signed certificate counted as proof that no authority is above it.
- **Fix** (`isCrossSigned`). The key is also checked if the member's own `--cert-file` has the authority's key under another issuer. Clients that trust only that root need it there.
- **Open.** If only clients have the cross-signed certificate, the member's files equal those of two separate roots.
- **Left to try.** Check every peer's key, which gives bugs 1509 and 2280 to all clusters. Or learn the certificate from the client port, which a dialer can precede.
- **Tests.** `config.TestPeerKeyIsCheckedIfTheOwnChainShowsACrossSignedAuthority`; the tester's script holds. `TestPeerKeyIsCheckedIfOnlyClientsHaveTheCrossSignedAuthority` is the expected failure.
