# Bugs 1275 and 2212: a watch of the Go package stayed on an etcd member or a proxy that was cut off (fixed)

**Found by** model testers, on real processes.

**Cause.** Only a steadykv member ends its streams when it loses its peers. A client that made no read had no other signal.

**Fix.** A connection to a server without sessions is probed every 4-8 s while it has streams, unless a write has succeeded on it meanwhile. Three failed probes move the streams.

**Rejected, by reading.** Opening each stream with `WithRequireLeader` needs no probes, but a proxy that is cut off does not end such a stream.

**Cost.** With etcd or behind a proxy, an idle client with a stream makes one linearizable read in about 6 s.

**Test.** `failover_test.TestWatchLeavesAnEtcdMemberThatIsCutOff` was an expected failure. The tester's case passes.
