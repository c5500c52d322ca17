# Bug 217: a stored token and the signing key allow fast password guessing (open)

- **Found in** the project's own documents.
- **Cause:** a login proof is an HMAC of the password under the signing key, so that a restarted member can check a fleet's logins without bcrypt.
  Whoever has a member's state and such a token can check a guess as quickly as that member.
- **Done:** the documents said that every backup has the key. `backup/format.go` strips it, so only data directories have it.
- **Open:** removing proofs would let leases expire behind bcrypt after a restart. Time ran out before another design, or a rate limit for logins, was tried.
- **Test:** `TestTokenAndSigningKeyDoNotConfirmAPassword`, an expected failure.
