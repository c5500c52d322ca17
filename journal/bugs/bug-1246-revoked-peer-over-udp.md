# Bug 1246: a revoked peer kept replicating over UDP (fixed)

- **Found by** a model tester that revoked a member's certificate and reset its connections. It got new writes 30 s later, and could lead.
- **Cause.** A session's UDP keys outlive its TCP connection, so that a cut of TCP alone is masked. Nothing verified the certificate again.
- **Fix.** While a session has no working connection, it verifies the certificate of its last handshake twice a second against the current time, authorities, names and revocation lists, and ends if that fails.
  That begins 1 s after a close, or after 10 s of silence, so that a peer whose certificate was merely replaced can resume the session with a new handshake.
  Ending the session at a rejected handshake was rejected: a revoked peer need not dial, and a stranger's handshake must not end anything. Ending open connections too would turn an expired certificate into an immediate outage.
- **Test.** `transport.TestSessionWithoutConnectionEndsWithThePeersRightToConnect`.
