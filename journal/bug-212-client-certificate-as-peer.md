# Bug 212: with one authority, a client certificate copied the store through the peer port

- **Found by** the model tester `known`.
- **Cause:** the peer port accepted any certificate of its authority, and one without alternative names skipped the address check.
- **Fix:** without a list of allowed names, a certificate that the client port trusts too must have the member's own common name, or be a server
  certificate with an alternative name. Refusing to start with one authority would refuse kubeadm's flags.
- **Test:** `TestPeerPortRejectsClientCertificatesOfASharedAuthority`.
- **Cost:** members that dial with client certificates of different names need `--peer-cert-allowed-cn`.
- **Open:** a client whose certificate is also a server certificate for its own address is still accepted (`TestPeerPortRejectsServerCertificateOfANonMember`).
  That needs a comparison with the members' peer URLs, which a member that missed a membership change lacks. Time ran out before an attempt.
