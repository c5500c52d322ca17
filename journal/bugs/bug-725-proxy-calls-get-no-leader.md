# Bug 725: the proxy failed calls with `no leader` while a majority served

- **Found by** a model developer, from a lead of [bug 688](bug-688-proxy-ends-watches-with-no-leader.md).
- **Symptom.** With both of the proxy's members cut off from the other three, a Range that requires a leader failed in four of six runs.
- **Cause.** The proxy took `no leader` for overload. It suspected neither member, so it dialed no other, and it returned the error.
- **Fix.** The error makes its member suspect, and the call is repeated every 400 ms during the search that streams already had. A call with that error had no effect. The proxy's `/readyz` does not wait.
- **Tests.** `TestCallThatRequiresALeaderLeavesACutOffMinority`; `TestCallThatRequiresALeaderFailsWithoutOne` covers a real outage.
- **Cost.** In a real outage a call can get the error up to 3 s later, or after half of its timeout if that is sooner.
