# Bug 1509: with one authority, a member rejects the replacements of all its peers (open)

**Found by** a model, and first recorded in [the design of peer authentication](../peer-authentication.md#cost).

**Symptom.** Clients and peers share an authority, and a member was down while all its peers were replaced. It rejects its leader until it gets `--peer-cert-allowed-cn` or an empty directory.

**Cause.** It accepts only the keys that are reported at the peer URLs that it knows, and none of those answers.

**Rejected.** A cluster secret would have to be stored, and rotated at each removal.

**Test.** `transport.TestMemberThatMissedTheReplacementOfAllPeersAcceptsItsLeader`, an expected failure.

**Also rejected, by reading.** Asking the dialer's own URL proves nothing, because a client can answer at one. Accepting any server certificate while no peer answers would reopen [bug 212](bug-212-client-certificate-as-peer.md).
The replicated token key could serve as the secret, but needs a new handshake, and every backup and removed member has it.
