# Bug 689: moves ended watches whose `Config.Token` JWT had expired

- **Found by** a model tester of the clients.
- **Symptom.** After another member's restart, rebalancing ended 58 of 60 watches with `invalid auth token`. Drains and slow peer links did the same.
- **Cause.** A member moved every stream of clientv3, although a client without a password cannot log in for the new stream.
- **Fix.** From 30 s before the expiry of a JWT without a login proof (see [bug 636](bug-636-static-token-ends-open-watches.md)), its watch stream stays while the member can serve it.
- **Test.** `TestRebalancingKeepsWatchesWithExpiredStaticTokens`, and its counterparts for a drain and a slow member.
- **Cost.** Those watches share their member's delay. Cluster version 1 has no proofs, so there every stream still moves ([bug 705](bug-705-password-clients-stay.md)).
- **Still open.** A member that cannot serve, as after a long hang of its disk, still ends them: `TestWatchesWithExpiredStaticTokensOutlastAHungDisk`. The relay that serves other clients could continue them. That was not tried, because on a member it has never served clientv3.
