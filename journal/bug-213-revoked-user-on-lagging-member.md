# Bug 213: a lagging member replayed events and renewed leases for a revoked user

- **Found by** the model tester `known`.
- **Cause:** streams confirmed only denials with the leader.
- **Fix:** if auth is enabled or the stream has a token, each new watch and each batch of a stream's renewals first waits for a read index.
- **Test:** `TestLaggingMemberRefusesTheStreamsOfARevokedUser`.
- **Cost:** with auth, a renewal or a resumed watch takes one more confirmation round, plus the member's lag. This was not measured.
- **Open,** for lack of time: a member that has not applied `auth enable` still serves streams without a token (`TestLaggingMemberRefusesAnonymousStreamsAfterAuthEnable`).
  By the code, `renewByDatagram` and serializable reads also use the local auth state alone.
