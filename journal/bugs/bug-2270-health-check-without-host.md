# Bug 2270: a proxy rejects HAProxy's health check (fixed)

- **Found by** a model, in the log of `TestCrashBehindHTTP2BalancerAppliesNoPutTwice`.
- **Symptom.** With `option httpchk GET /readyz`, HAProxy marked every proxy without TLS as down, for the status 421. So that test's case with proxies had lost both by its second check.
- **Cause.** The check is HTTP/1.0 without a `Host` field, and a proxy's default `--host-whitelist` is `localhost`.
- **Fix.** A request without that field passes. The list guards against DNS rebinding, and a browser always sends the field.
- **Test.** `clients.TestProxyAnswersAHealthCheckWithoutAHostField`.
