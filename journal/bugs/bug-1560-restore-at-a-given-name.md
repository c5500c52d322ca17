# Bug 1560: no recovery was followed at an endpoint that was given by name (fixed)

- **Found by** a model tester, as a regression of [bug 1205](bug-1205-stranger-at-an-advertised-url.md)'s fix. No release has it.
- **Cause.** One URL had to be both given and advertised, but a host name and an address are different texts.
- **Fix.** The restored cluster must answer at a given URL and at an advertised one, which need not be the same.
- **Test.** `hedging.TestProxyFollowsARestoreAtAGivenNameOfAnAdvertisedURL`.
