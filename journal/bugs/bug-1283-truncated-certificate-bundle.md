# Bug 1283: a truncated certificate bundle was loaded (fixed)

- **Found by** a model tester. With the second PEM block of an authority or chain file cut short, the member logged `reloaded TLS files` and locked out clients or peers.
- **Cause.** Go's PEM readers skip a malformed block. Only revocation lists had a check.
- **Fix.** That check is now `decodePEM`, which chains, authorities and revocation lists share, in members, proxies and commands. It also detects a cut within a block's first line, and a block that lacks lines.
  It checks only the outer DER length, so that a system bundle with a certificate that Go cannot parse still loads.
- **Cost.** A process with such a file no longer starts. A file that is cut exactly between two blocks is valid, and cannot be detected.
- **Test.** `config.TestTruncatedCertificateBundleIsRejected`, for every length of the second block.
