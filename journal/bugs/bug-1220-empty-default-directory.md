# Bug 1220: the default data directory preferred an empty one

- **Found by** a model tester.
- **Symptom.** After the manual's return to the old cluster, members without `--data-dir` formed an empty cluster in the emptied `NAME.etcd`, beside their data in `NAME.steadykv`.
- **Cause.** The server chose by existence. The restore had a second rule, so it could also write a directory that the server then ignored.
- **Fix.** Both use `config.selectDataDirectory`, in which a directory with a state comes first.
- **Test.** `config.TestDefaultDataDirectoryIsTheOneWithState`.
