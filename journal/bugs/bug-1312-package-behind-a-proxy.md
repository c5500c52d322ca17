# Bug 1312: the package behind a proxy failed puts with `Unimplemented` (fixed)

- **Found by** a model tester.
- **Symptom.** A fifth of the puts failed while members restarted.
- **Cause.** The package mixed its connection to the proxy with direct ones to the advertised URLs, and sent the proxy writes with request IDs.
- **Fix.** A proxy does not answer `Succession`, so the package stays with the given URLs.
- **Test.** `TestClientOfAProxyStaysWithIt` in `test/failover`.

[Bug 1205](bug-1205-stranger-at-an-advertised-url.md) has the change that it shares with other bugs.
