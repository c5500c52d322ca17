# Bug 689: moves ended watches whose `Config.Token` JWT had expired

- **Found by** a model tester of the clients.
- **Symptom.** After another member's restart, rebalancing ended 58 of 60 watches with `invalid auth token`. Drains and slow peer links did the same.
- **Cause.** A member moved every stream of clientv3, although a client without a password cannot log in for the new stream.
- **Fix.** From 30 s before the expiry of a JWT without a login proof (see [bug 636](bug-636-static-token-ends-open-watches.md)), its watch stream stays while the member can serve it.
- **Test.** `TestRebalancingKeepsWatchesWithExpiredStaticTokens`, and its counterparts for a drain and a slow member.
- **Cost.** Those watches share their member's delay. Cluster version 1 has no proofs, so there every stream still moves ([bug 705](bug-705-password-clients-stay.md)).
- **Second fix.** A member that could not serve still ended them. Once the token has expired, it now continues the stream from a peer with the relay of other clients:
  `TestWatchesWithExpiredStaticTokensOutlastAHungDisk`.
  A stream that begins on a forwarding member uses that relay too: `TestForwardedWatchesWithExpiredStaticTokensOutlastRecovery`.
- **Its cost.** A relayed stream gets progress for each watch.
- **Still open.** A cut ends them: `TestWatchesWithExpiredStaticTokensOutlastACut` is an expected failure. Letting them wait caused [bug 740](bug-740-password-watches-wait-on-cut-off-member.md), and was undone.
  In cluster version 1, a static token looks like that of a client with a password: `TestSlowMemberKeepsWatchesWithExpiredStaticTokensInVersion1` is an expected failure.
  By reading, a new watch ends a relayed stream.
