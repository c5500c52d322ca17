# Bug 764: five harmless flag values of etcd stopped start-up

**Found by** a model tester, who started both servers with 51 sets of flags.

**Symptom.** Only etcd started with `--log-level=warning` or `dpanic`, a retention of 3,000,000,000 revisions, `--max-txn-ops=4294967295` or `--watch-progress-notify-interval=8760h`.

**Cause.** The validation lacked two of zap's level names, and had three ranges that were narrower than necessary.

**Fix.** The levels are accepted, the retention has 64 bits, and the other two values are clamped.
The file key `experimental-snapshot-catch-up-entries`, which etcd 3.5 and 3.6 spell unlike its flag, is accepted too (`TestFileKeyForCatchUpEntriesIsAccepted`).

The other sets that only etcd accepts stay refused, as `docs/configuration.md` says. They need a feature (overlapping client URLs, `unix` or mixed peer URLs, requests over 32 MiB),
or name something that would have no effect (a duration in revision mode, options of simple tokens). `--client-cert-auth` needs an explicit authority.

**Test.** `TestLogLevelsAndLargeLimitsOfEtcdAreAccepted`.

**Cost.** None.
