# Bug 1002: a misnamed security key was ignored (fixed)

- **Found by** a model that ran `check-config` on files with mistakes. No release has the bug.
- **Symptom.** `peerClientCertAuth`, `tls-minimum-version`, or `allowed-cn` without its indentation gave only a log line.
- **Fix.** An unknown key with a word such as `tls`, `cert` or `auth` is refused, as is one with a known key at any depth below it.
- **Test.** `config.TestRejectedFilesNameTheKey`.
