# Bug 615: further settings of etcd stopped the start

**Found by** a model tester of the operator's tools.

**Symptom.** `--experimental-memory-mlock`, a repeated listen URL, variables beside `--config-file`, and zero or empty values of some flags were refused with an error.

**Cause.** `config` validated more strictly than etcd.

**Fix** (`internal/base/config/etcd_values.go`). Those values select the default, with a notice in the log. The flag is an alias, a repeated URL counts once, and
a config file also replaces variables that are invalid or conflict with a flag. The values come from starting etcd 3.7.4 with 26 unusual settings.

**Tests.** `TestValuesThatEtcdAcceptsSelectTheDefault`, `TestFurtherSettingsOfEtcdAreAccepted` and `TestConfigFileReplacesInvalidAndConflictingVariables`.

**Limit.** `--max-request-bytes` above 32 MiB is still refused, because the peer protocol cannot carry such a request.
