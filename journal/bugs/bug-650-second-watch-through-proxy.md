# Bug 650: through the proxy, a stream took no new watch after its JWT had expired

- **Found by** a model tester of the fix of bug 403. etcd does the same.
- **Cause and fix.** Those of bug 649.
- **Test.** `TestSecondWatchThroughTheProxyOutlastsTheJWTOfItsStream`.
