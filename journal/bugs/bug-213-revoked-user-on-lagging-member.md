# Bug 213: a lagging member replayed events and renewed leases for a revoked user

- **Found by** the model tester `known`.
- **Cause:** streams confirmed only denials with the leader.
- **Fix:** if the user `root` exists or the stream has a token, each new watch and each batch of a stream's renewals first waits for a read index.
  `auth enable` needs that user, so this also covers a member that has not applied `auth enable`.
- **Tests:** `TestLaggingMemberRefusesTheStreamsOfARevokedUser`, `TestLaggingMemberRefusesAnonymousStreamsAfterAuthEnable`.
- **Cost:** with that user, a renewal or a resumed watch takes one more confirmation round, plus the member's lag.
- **Open:** a member that lags behind the creation of `root` too still serves streams without a token (`TestMemberThatLacksTheRootUserRefusesAnonymousStreams`).
  It replays only events that everybody could read, and stops serving at 2 s of lag.
- **Attempt:** such a member cannot tell its cluster from one without auth, so the only fix is that every cluster confirms. That was built. At a hundredth of the reference load, with 2,000 leases,
  it lost none under a follower's loss, delay or disk stalls, in two runs each. It was not kept: it doubles the quorum rounds of every renewal, the same wait caused bugs 623 and 642, and it was not run at full load.
- **Also open:** `renewByDatagram` uses the local auth state alone. A member with a hung disk, a full buffer and a link too slow for forwarding renewed a revoked user's lease
  in 20 of 20 runs of `TestMemberThatCannotForwardRefusesTheRenewalOfARevokedUser`. No fix of this case was built.
