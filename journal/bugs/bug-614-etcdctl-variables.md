# Bug 614: commands ignored two of etcdctl's variables

- **Found by** a model tester of the operator's tools: the recovery command sent an empty password, and status could not reach a member with `--auto-tls`.
- **Fix.** `--password` and `--insecure-skip-tls-verify` were missing, and now exist with their `ETCDCTL_*` variables.
- **Test.** `TestCommandsReadEtcdctlVariables`.
