# Bug 2570: a client certificate copied the store through the peer port

- **Found by** a model tester of the clients. 0.5.0 has it too, as a part of bug 212.
- **Symptom.** A root signs a policy authority, which signs the issuer of members and clients. `--trusted-ca-file` has the root, and `--peer-trusted-ca-file` the issuer.
  A user without a role got a follower's sessions, and with them every value (3 of 3 runs).
- **Cause.** `isTrustedClient` built the client port's chain from the peer port's, which ends at the issuer. Without the policy authority it failed, so the certificate counted as no client's, and its key was not checked.
  The dialer's own intermediates are no remedy, because it can omit them.
- **Fix** (`mayDescendFrom`). The key is checked unless the two files show that no client authority is above the peer authority.
  The rejection of certificates without server usage still needs a verified chain, so a member's dialing certificate under a separate intermediate keeps working.
- **Cost.** An intermediate peer authority whose root is in neither file gets the key check, and with it bugs 1509 and 2280, although it may be separate.
- **Limit.** A root that a client authority has cross-signed is [bug 2623](bug-2623-cross-signed-peer-authority.md).
- **Test.** `config.TestPeerKeyIsCheckedIfAClientAuthorityMayBeAboveThePeers`. The tester's script passes.
