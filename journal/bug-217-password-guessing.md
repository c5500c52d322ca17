# Bug 217: a stored token and the signing key allow fast password guessing (open)

- **Found in** the project's own documents.
- **Cause:** a login proof is an HMAC of the password under the signing key, so that a restarted member can check a fleet's logins without bcrypt.
  Whoever has a member's state and such a token can check a guess as quickly as that member.
- **Done:** the documents said that every backup has the key. `backup/format.go` strips it, so only data directories have it.
- **Why no other proof helps:** after a restart of all members, a member has only its files and the client's request. Whoever has those files and the token can run the same check at the same cost.
  So either logins pay for bcrypt then, or guesses do not. Without proofs, such a restart [lost 53 of 300 leases](login-waves.md), which is worse: the holder of those files can already sign any token.
- **Rate limit:** none was built. By the code, a remembered password is accepted before bcrypt, so a delay already reveals a wrong guess, and a limit would have to delay right passwords too.
  A limit per user would then let one client with an old password block a fleet that shares the user, and one per address would do so behind a proxy.
- **Test:** `TestTokenAndSigningKeyDoNotConfirmAPassword`, an expected failure.
