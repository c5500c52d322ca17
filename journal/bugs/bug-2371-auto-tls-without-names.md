# Bug 2371: no client could verify the saved certificate of `--auto-tls`

- **Found by** a model tester, who checked the fix of bug 1329 against etcd.
- **Symptom:** `etcdctl --cacert DATA_DIRECTORY/fixtures/client/cert.pem` failed to verify the member.
- **Cause:** the certificate had no alternative names.
- **Fix:** it lists the hosts of the client URLs on which the member listens, and of those that it advertises. Existing files stay, because no release wrote any without names.
  The file keeps the mode 0600, and the certificate is no authority.
- **Test:** `deployments.TestAutoTLSWritesItsCertificateToTheDataDirectory`.
