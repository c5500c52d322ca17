# Bug 217: a stored token and a data directory allowed fast password guessing, and so did logins

- **Found in** the project's own documents.
- **Cause:** a login proof was an HMAC of the password under the signing key, so that a restarted member can check a fleet's logins without bcrypt.
  For simple tokens, that key is in every data directory.
- **Fix:** from cluster version 4, a proof also needs a key that is stored only outside the data directory. [Waves of logins](../login-waves.md#the-key-of-a-proof) has the options.
- **Tests:** `TestTokenAndSigningKeyDoNotConfirmAPassword` and `TestLoginProofOutlastsARebootButNeedsMoreThanTheDataDirectory`.
- **What no server can fix:** after a reboot of all members, a member has only its machine's files and the client's request. Whoever has all those files and the token can run the same check at the same cost.
  So either logins pay for bcrypt then, or such guesses do not. A token that was issued below version 4 keeps its old proof until the password changes.

## Online guessing (fixed)

- **Found by** a model that read the code.
- **Cause:** a remembered password was accepted before bcrypt, and a login whose deadline passed in the queue cost nothing. Silence therefore meant a wrong guess.
- **Fix** (`internal/kv/auth/guess_limit.go`): after 10 different guesses in a minute for one user from one address, its right password needs bcrypt too. A limit for each user would have let one client
  block a fleet. Here a repeated old password counts once, and clients with an earlier token have their own count. Throttled logins come last, share a comparison if equal, and take turns by connection.
  The same check covers `accept-unverified-disks`. A remembered password is now also accepted while the queue is full.
- **Tests:** `TestRightPasswordNeedsBcryptAfterGuesses`, over gRPC, JSON and a forwarding member, and `internal/kv/auth/guess_limit_test.go`.

One connection sent guesses for 5 s from 200 goroutines, with a deadline of 20 ms. Every thousandth was right. Three alternating runs on a busy machine:

| | Guesses | Right ones that were confirmed | Slowest login from that address without a token, ms | With one, ms |
|---|---|---|---|---|
| Before | 45,089, 46,464, 47,181 | 43 of 45, 46 of 46, 46 of 47 | 9, 4, 9 | 2, 7, 16 |
| After | 46,165, 46,869, 47,435 | 0 of 46, 46 and 47 | 116, 144, 96 | 3, 3, 9 |

- **Cost:** a client without a token that shares the guesser's user and address waits for bcrypt. If it shares the connection too, as behind `steadykv proxy`, it waits behind the guesses,
  and gets `too many requests` beyond 1,024 of them. The member cannot tell those two callers apart.
- **Limits:** guesses still run at bcrypt's speed, as on etcd. A throttled login also decides the waiting guesses of its user and address, of which there are at most 10,000.
