# Bug 615: further settings of etcd stop the start

**Found by** a model tester of the operator's tools.

**Symptom.** `--experimental-memory-mlock`, a repeated listen URL, variables beside `--config-file`, and zero or empty values of some flags are refused with an error.

**Cause.** `config` validates more strictly than etcd.

**Open.** No fix has been attempted.

**Test.** `TestFurtherSettingsOfEtcdAreAccepted` is an expected failure.
