# Bug 503: etcd's flags were refused, or had no effect

**Found by** the acceptance checks.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A member with data did not restart without its entry in `--initial-cluster`, or with a wildcard listener alone | The flags were validated without regard to the directory | Only a directory without a cluster gets those errors | `TestMemberWithDataNeedsNoEntryInInitialCluster`, `config.TestWildcardPeerListenerNeedsAdvertisedURLOnlyForFormation` |
| Helm's `8.589934592e+09` was a parse error | The file's text went to an integer flag | Whole numbers in that notation are converted | `config.TestFileAcceptsIntegersInFloatingPointNotation` |
| With `SetMemberLocalAddr`, peers rejected each other's certificates | The setting was ignored, so connections came from another address | TCP connections to peers use the advertised address | `config.TestSetMemberLocalAddrSelectsAdvertisedAddress`, `transport.TestDialUsesLocalAddress` |

**Cost.** With that setting, the advertised address must be one of the machine's own, as in etcd.
