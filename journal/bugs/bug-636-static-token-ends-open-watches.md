# Bug 636: with an expired `Config.Token`, a new watch ended the open ones

- **Found by** a model tester of the clients. The fix of bug 403 had caused it.
- **Cause.** The member ended the stream so that clientv3 would log in again, which a client without a password cannot.
- **Fix.** It does so only if the token has a login proof. Otherwise it rejects the new watch, as etcd does.
- **Test.** `TestExpiredStaticTokenRejectsOnlyTheNewWatch`.
- **Cost.** Cluster version 1 has no proofs, so there a second watch after a JWT's expiry fails as on etcd.
