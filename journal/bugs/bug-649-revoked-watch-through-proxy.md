# Bug 649: the deadlock of bug 630 remained through the proxy

- **Found by** a model tester of that fix. 17 and 18 of 20 clients hung.
- **Cause.** The member did not know that the proxy's stream was that of a clientv3.
- **Fix.** The proxy marks such a stream as it does a login. The member ends it with `invalid auth token`, after which the proxy lets clientv3 log in and resume.
- **Test.** `TestWatchThroughTheProxyAfterARevocationIsRejectedWithoutADeadlock`. In the tester's scripts, none of 20 clients hangs.
