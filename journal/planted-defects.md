# Planted defects

The suites passed without any `fdatasync`, so passing said little about the code that the simulator replaces. To measure that,
defects were planted in copies of 0.2.0. Each new test below was seen to fail with its defect alone, and to pass without it.

## Five known survivors

| Defect | New test |
|---|---|
| `vfs`: no `fdatasync` | `TestAcknowledgedWriteIsSyncedOnAMajority` |
| `api`: a forwarded call's `Unavailable` becomes a redirect | `TestForwardedWriteWithUnknownOutcomeIsNotRedirected` |
| `member`: an import does not wait for its sync | `TestImportCountsAsDurableOnlyAfterItsSync` |
| `api`: a guard has no lease IDs | `TestLeaseWriteIsCheckedAgainstTheKeysAtItsCommit` |
| `raft`: an earlier term's entry commits by count | The simulator's check "commit in own term", in about 20 of the first 50 seeds |

The last needs several leader changes in one order before it loses a write. Checking the rule finds it; waiting for the loss did not.

## Twenty more

They were chosen from the product code, before reading the tests of their packages, and with a preference for rare paths. So 10 survivors of 20
is not an estimate for all code. Each ran alone against its likely suites. The 12 that passed then ran together against all
suites, which exposed 5 and 9. The four suites that had failed ran again without 9, and only 5 failed them.

| | Defect | Existing tests | New test |
|---|---|---|---|
| 1 | `api`: a read's permission is not checked again after it | Survived | `TestLaggingMemberEnforcesEveryAcknowledgedChange`, corrected |
| 2 | `api`: a compare's range end needs no permission | `TestEveryCallIsPermittedOrDeniedAsInEtcd` | |
| 3 | `api`: a client's metadata overrides its certificate's name | `TestCertificateNameSelectsTheUser` | |
| 4 | `api`: clientv3 gets `DeadlineExceeded`, which it retries | `TestExpiredDeadlineHasItsCodeExceptForClientV3` | |
| 5 | `api`: a read-only Txn is not linearizable | `TestRandomSequencesMatchEtcd`, by a race, in another seed each time | `TestEveryReadOfALaggingMemberSeesAcknowledgedWrites` |
| 6 | `api`: a backup is not linearizable | Survived | The same |
| 7 | `api`: a lock is granted when one predecessor leaves | `TestLockService` | |
| 8 | `member`: an empty disk is unverified instead of stale | `TestOldDiskCannotLoseAcknowledgedWrites` | |
| 9 | `member`: an abandoned call's result goes to the next caller | `TestKillingAnyMinorityLosesNothing` | `TestResultOfAbandonedRequestReachesNoOtherCaller` |
| 10 | `member`: quarantined data is deleted without a leader | Survived | `TestCorruptedDirectoryOutlivesAStartWithoutPeers` |
| 11 | `server`: an hour of retention becomes a second | Survived | `TestAutoCompactionRetainsTheWholePeriod` |
| 12 | `transport`: a connection for another member is accepted | `TestRejectionsReachTheDialer` | |
| 13 | `vfs`: directories are not synced | Survived | `TestExportAndRestoreSyncTheirOutput` |
| 14 | `grpcserver`: a final GOAWAY calls accepted streams unprocessed | `TestViolationsEndTheConnection` | |
| 15 | `auth`: a cached token outlives its key | `TestSimpleTokenIsExtendedByUseAndEndsWithItsKey` | |
| 16 | `config`: `--peer-skip-client-san-verification` also skips the dialer's checks | Survived | `TestDialerVerifiesTheServerCertificate` |
| 17 | `backup`: an export is not synced | Survived | `TestExportAndRestoreSyncTheirOutput` |
| 18 | `formation`: a restored member joins a cluster from another backup | Survived | `TestRestoredMemberJoinsOnlyAClusterFromItsBackup` |
| 19 | `snapshot.Client`: a state mismatch is retried for ever | Survived | `TestImportReportsErrorsThatNoRetryCanFix` |
| 20 | `cmd`: without `--cacert`, the root password goes to any server | Survived | `TestPasswordReachesOnlyAVerifiedServer` |

## Why they survived

- **A fault that did nothing** (1, and no test for 5, 6 and the guard). The auth test of a lagging member set `Delay` on that member, which delays only
  what it sends. It learned of each commit at once. `harness.DelayTrafficTo` delays its peers instead.
- **Power loss was modelled above the system calls** (`fdatasync`, 13, 17). `vfs.Volatile` and `vfs.Memory` take a call of `Sync` for durability.
  `test/durability` runs the real binary under `strace`, and replays its writes, renames and syncs. It cannot see whether the device honours them.
- **Only one side of a check was tested** (16, 18, 20): servers that verify clients, and a restored member against an empty cluster.
- **Wiring between tested parts** (10, 11, 19, the import).

The new tests found no bug in the product.
