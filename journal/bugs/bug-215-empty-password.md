# Bug 215: a user imported from etcd logged in with the empty password

- **Found by** the model tester `access`.
- **Cause:** only `UserAdd` and `UserChangePassword` treated the empty password specially, and an import keeps etcd's hash of it.
- **Fix:** `Authenticate` refuses the empty password, whichever release stored the hash.
- **Test:** `TestHashOfTheEmptyPasswordPermitsNoLogin`.
- **Cost:** such a user needs a new password.
- **Permissions** with an empty key, which 0.2.0 imported although they grant nothing in etcd, now grant nothing either (`TestStoredPermissionWithEmptyKeyGrantsNothing`).
  They stay in the state, and the state machine's repetition of a lease check still counts them, so that hashes and results equal those of earlier releases.
