# Bug 402: A shed login ended watches

Found by the model tester `contracts`. With a password, watches that opened or moved in an overload were closed for good.

**Cause.** clientv3 logs in before each stream, and takes any etcd error of that login as final.

**Fix.** `serving.PreserveWatches` replaces an overload, a timeout or a leader change of clientv3's login with the error that it repeats, on members and proxies.
That includes a login that the connection's share of memory refuses before its handler starts.

**Test.** `TestShedLoginEndsNoWatch`, `TestLoginBeyondTheMemoryShareIsRepeatedByClientV3` and `TestLoginThatTimesOutInTheProxyEndsNoWatch`. The script passes.

**Cost.** A shed login is repeated, up to 100 times for each call.
