# Bug 668: through the proxy, a second watch ended idle watches as compacted

- **Found by** a model tester, in the fix of bugs 649 and 650.
- **Cause.** The stream ended for a new login without progress, so clientv3 resumed each watch at its last event.
- **Fix.** The member sends its final progress to the proxy, which sends it to each idle watch.
- **Test.** `TestSecondWatchThroughTheProxyOutlastsTheJWTOfItsStream`. Both of the tester's scripts pass.
