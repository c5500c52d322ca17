# Bug 212: with one authority, a client certificate copied the store through the peer port

- **Found by** the model tester `known`.
- **Cause:** the peer port accepted any certificate of its authority, and one without alternative names skipped the address check.
- **Fix:** without a list of allowed names, a certificate that the client port trusts too must have the member's own common name, or be a server
  certificate with an alternative name. Refusing to start with one authority would refuse kubeadm's flags.
- **Test:** `TestPeerPortRejectsClientCertificatesOfASharedAuthority`.
- **Cost:** members that dial with client certificates of different names need `--peer-cert-allowed-cn`.
- **Second fix:** a client whose certificate was also a server certificate was still accepted. Its key must now be one that a member reports at its peer URL. [The design](../peer-authentication.md) has the options and the limits.
- **Tests:** `test/auth/peer_test.go` and `transport/peer_keys_test.go`.
