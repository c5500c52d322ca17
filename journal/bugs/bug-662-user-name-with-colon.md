# Bug 662: the recovery command refused a user name with a colon

- **Found by:** a model helper.
- **Symptom:** `--user a:b --password c` works in etcdctl, but `accept-unverified-disks` failed to authenticate.
- **Cause:** The command always split `--user` at the colon, and basic authentication cannot carry such a name.
- **Fix:** As in etcdctl, `--user` is split only without `--password`. Such a name goes in the header `Steadykv-User`.
- **Test:** `auth.TestRecoveryCommandAcceptsUserNameWithColon`.
- **Cost:** `--user NAME:PASSWORD` no longer overrides `ETCDCTL_PASSWORD`. A member of an earlier release still refuses such a name.
