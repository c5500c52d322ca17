# Bug 1329: deployments that etcd runs (two of five fixed)

- **Found by** a model tester, who reduced public charts and scripts to their steps.
- **Fixed: `ca-file` beside `trusted-ca-file` in a config file** was rejected like the flag. etcd ignores the key, so it now gives a notice.
  Alone it is still rejected, because its author expects it to restrict access. Test: `config.TestFileMayHaveCAFileOnlyBesideTrustedCAFile`.
- **Fixed: `--auto-tls` kept its certificate in memory.** A member now keeps it where etcd does, because scripts pass those files to etcdctl. Test: `deployments.TestAutoTLSWritesItsCertificateToTheDataDirectory`.
- **Open**, each with an expected failure:
  - A wildcard peer listener needs an advertised URL: `config.TestSingleMemberNeedsNoAdvertisedURLForAWildcardPeerListener`.
    etcd's default of `localhost` was rejected by reading. An erased member with only that flag would then serve an empty store under a URL that its former peers do not list.
  - A single voter that restarts with a longer `--initial-cluster` looks like an old copy: `deployments.TestSingleVoterWithDefaultSettingsAddsTheListedPeers`.
  - All peer URLs must have one scheme, which prevents a rolling change to TLS: `config.TestPeerCertificateMayPrecedeTheHTTPSListener`.
    No fix was tried. It needs a member that dials with TLS and accepts connections without it.
