# Bug 212: with one authority, a client certificate copied the store through the peer port

- **Found by** the model tester `known`.
- **Cause:** the peer port accepted any certificate of its authority, and one without alternative names skipped the address check.
- **Fix:** without a list of allowed names, a certificate that the client port trusts too must have the member's own common name, or be a server
  certificate with an alternative name. Refusing to start with one authority would refuse kubeadm's flags.
- **Test:** `TestPeerPortRejectsClientCertificatesOfASharedAuthority`.
- **Cost:** members that dial with client certificates of different names need `--peer-cert-allowed-cn`.
- **Open:** a client whose certificate is also a server certificate for its own address is still accepted (`TestPeerPortRejectsServerCertificateOfANonMember`).
- **Attempt:** a build accepted only certificates that are valid for the host of a known peer URL. A member that had missed one addition still caught up. One that was down while both
  its peers were replaced had not caught up after 32 s, against 1 s without the check, in one run each. It was not kept.
  To such a member, a new peer and that client both have an unknown server certificate of the same authority. Only a separate authority or a list of names distinguishes them.
