# Bug 2370: a member rejected a peer that only a third member had reached

- **Found by** a model tester, with kubeadm's certificates. The third fix of [bug 212](bug-212-client-certificate-as-peer.md) caused it, and no release had it.
- **Symptom:** member 1 had never been able to dial member 2. After member 3 stopped and member 2 restarted, the two had no quorum.
- **Cause:** member 1 saved only the keys that peers reported as their own. Member 3's report of member 2's key expired after 5 s.
- **Fix:** if a member accepts a dialer on another peer's report, and the dialer does not answer queries, it saves that certificate's key and names under the dialer's ID. The removal of that ID ends the trust.
  It saves nothing for a key that it knows as a peer's own, or that no peer has listed.
- **Cost:** one more synced write of `peer-keys`, whose format is unchanged. The list has no IDs, so the dialer's claim is believed. A member that is about to be removed could thus keep access under the ID of an unreachable peer, at an acceptor that has reached neither.
- **That lead, checked by another model** with transports in one process: it is real. A dialer that claimed the ID of an unreachable peer kept access after its own removal, and one that stated its own ID did not.
  It needs a member that lies while it is still trusted, so it breaks no promise: with a separate authority or `--peer-cert-allowed-cn`, a removed member can claim any ID too.
  IDs in the list would not help, because that member can list a second key of its own under the unreachable ID. `docs/security.md` now says to revoke its certificate.
- **Tests:** `transport.TestConfirmedKeyOfAnUnreachablePeerIsAcceptedUntilItsRemoval` and `transport.TestKeyOfOnePeerIsNotSavedForAnother`.
- **Still open:** [bug 2280](bug-2280-first-dial-without-confirmation.md).
