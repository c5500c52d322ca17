# Bug 212: with one authority, a client certificate copied the store through the peer port

- **Found by** the model tester `known`.
- **Cause:** the peer port accepted any certificate of its authority, and one without alternative names skipped the address check.
- **Fix:** without a list of allowed names, a certificate that the client port trusts too must have the member's own common name, or be a server
  certificate with an alternative name. Refusing to start with one authority would refuse kubeadm's flags.
- **Test:** `TestPeerPortRejectsClientCertificatesOfASharedAuthority`.
- **Cost:** members that dial with client certificates of different names need `--peer-cert-allowed-cn`.
- **Second fix:** a client whose certificate was also a server certificate was still accepted. Its key must now be one that a member reports at its peer URL. [The design](../peer-authentication.md) has the options and the limits.
- **Tests:** `test/auth/peer_test.go` and `transport/peer_keys_test.go`.
- **Third fix:** after a restart, a peer that was down had reported nothing, so any server certificate for its host, or with the member's common name, counted as that peer's and could copy the store.
  That rule is deleted. The reports are saved in the file `peer-keys` instead, so a member that cannot dial still knows its peers after a restart or a change of their URLs.
  Tests: `auth.TestPeerPortRejectsServerCertificateOfANonMember` (its third phase), `transport.TestClientWithServerCertificateIsNotAcceptedAsASilentPeer` and `transport.TestMemberThatCannotDialAfterARestartAcceptsOnlyReportedNames`.
- **Its cost:** a peer that no member has ever reached, such as a replica behind NAT, needs `--peer-cert-allowed-cn`, unless it has the same subject and alternative names as the acceptor. One synced write follows each change of a peer's certificate.

## Open: a client can pose as a former cluster

It gets no data, but can stop a cluster of one voter or of only its founders. [The design](../peer-authentication.md#what-no-server-can-tell) shows that a reinstalled member receives the same from a former peer, and must then stop.
Without auth, that client could remove the members or delete all keys anyway. Test: `transport.TestClientWithServerCertificateCannotPoseAsAFormerCluster`, an expected failure.

| Rejected by reading | Reason |
|---|---|
| Ignore such dials once auth is enabled | Charts enable auth on a reinstalled member by themselves, and an old image of a single voter has it. Both would serve wrong data for ever. |
| Ignore them if the certificate names a user without the root role | A node's name is often both a user and a member. It would also miss clients with passwords. |
