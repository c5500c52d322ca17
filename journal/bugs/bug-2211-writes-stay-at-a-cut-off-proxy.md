# Bug 2211: a Go client that only writes never left a proxy or etcd member that was cut off (fixed)

**Found by** a model tester, on real processes. For proxies it was a regression of [bug 1880](bug-1880-timeout-loop-behind-proxies.md)'s third change.

**Symptom.** Every put timed out beside a healthy, connected endpoint. Range reads had the same fault, which the fix's test showed.

**Cause.** Delay alone copies neither such a write nor a scan, and does not make its server suspect. A member shows its state by redirecting pings, but a proxy and etcd answer them.

**Fix.** Such a call requests one probe of its server, at most once a second: when it is 100 ms and three times the usual latency old, or if its caller gives up on it late.
Only a failed probe makes the server suspect, so a slow commit still changes no proxy. In the tester's cases one put fails behind proxies, and two with etcd.

**Cost.** One linearizable read a second for each client whose writes or scans are that slow.

**Test.** The three cases of `failover_test.TestClientLeavesAProxyThatIsCutOff` fail without the fix.
