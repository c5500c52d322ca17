# Bug 611: `snapshot restore` ignored the server's variables

- **Found by** a model tester of the operator's tools. With `ETCD_DATA_DIR` exported, the restore wrote `default.steadykv`, and the server then served an empty store.
- **Cause.** `LoadMembership` parsed only flags.
- **Fix.** It reads the `ETCD_*` variables and `ETCD_CONFIG_FILE` as the server does. A flag takes precedence, so that a restore into another directory still works.
- **Test.** `TestLoadMembershipReadsTheServersSources`. It needs the new parameter, so only the tester's script ran without the fix.
- **Cost.** An invalid `ETCD_*` value now stops a restore too.
