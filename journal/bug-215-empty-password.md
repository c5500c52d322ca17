# Bug 215: a user imported from etcd logged in with the empty password

- **Found by** the model tester `access`.
- **Cause:** only `UserAdd` and `UserChangePassword` treated the empty password specially, and an import keeps etcd's hash of it.
- **Fix:** `Authenticate` refuses the empty password, whichever release stored the hash.
- **Test:** `TestHashOfTheEmptyPasswordPermitsNoLogin`.
- **Cost:** such a user needs a new password.
- **Not examined,** for lack of time: permissions that 0.2.0 imported although etcd ignored them.
