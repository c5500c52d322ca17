# Bug 408: logins through the proxy get no login proof

**Found by** the model tester `access`.

**Symptom.** After a member's restart, clientv3's repeated logins through the proxy wait for bcrypt, as first logins do, and leases can expire meanwhile.

**Cause.** A member issues a proof only to clientv3, and the proxy does not pass on the header by which it is known (`upstream/call.go`).

**Fix.** The proxy marks clientv3's logins with a header field of its own. The original one would make the member drain and redirect the proxy's connection as that client's.

**Cost.** None measured. Members of earlier releases ignore the mark. First logins still wait for bcrypt, as they do without a proxy.

**Test.** `TestRepeatedLoginThroughTheProxyGetsAProof`. The script passes.
