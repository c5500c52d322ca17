# Bug 408: logins through the proxy get no login proof

**Found by** the model tester `access`.

**Symptom.** After a member's restart, clientv3's repeated logins through the proxy wait for bcrypt, as first logins do, and leases can expire meanwhile.

**Cause.** A member issues a proof only to clientv3, and the proxy does not pass on the header by which it is known (`upstream/call.go`).

**Open.** No fix has been attempted.

**Test.** `TestRepeatedLoginThroughTheProxyGetsAProof` is an expected failure.
