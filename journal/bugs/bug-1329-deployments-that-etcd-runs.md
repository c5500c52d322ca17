# Bug 1329: deployments that etcd runs (one of five fixed)

- **Found by** a model tester, who reduced public charts and scripts to their steps.
- **Fixed: `ca-file` beside `trusted-ca-file` in a config file** was rejected like the flag. etcd ignores the key, so it now gives a notice.
  Alone it is still rejected, because its author expects it to restrict access. Test: `config.TestFileMayHaveCAFileOnlyBesideTrustedCAFile`.
- **Open**, each with an expected failure:
  - `--auto-tls` keeps its certificate in memory: `deployments.TestAutoTLSWritesItsCertificateToTheDataDirectory`.
  - A wildcard peer listener needs an advertised URL: `config.TestSingleMemberNeedsNoAdvertisedURLForAWildcardPeerListener`.
  - A single voter that restarts with a longer `--initial-cluster` looks like an old copy: `deployments.TestSingleVoterWithDefaultSettingsAddsTheListedPeers`.
  - All peer URLs must have one scheme, which prevents a rolling change to TLS: `config.TestPeerCertificateMayPrecedeTheHTTPSListener`.
