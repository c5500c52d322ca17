# Bugs 1244 and 1202: a deleted administrator read everything from a member that was cut off (fixed)

- **Found by** a model tester. `snapshot save --without-quorum` gave a deleted user all keys and password hashes, and a lagging member gave it `top`.
  Another found that the same command took a loading member for an empty one, and did not report its writes as missing (1202).
- **Cause.** Those endpoints trusted the member's own log, because they were meant to work without a leader. A member cannot tell a lost quorum from its own isolation, so it cannot know whether its users are current, or whether auth has been enabled since.
- **Fix.** Whatever names a key, user or client needs the current auth state, and a member that cannot get it answers `Unavailable`. The commands then try the next endpoint.
  `top` waits only for auth changes, so that it still works in an overload. With auth, `Hash`, `HashKV` and `Defragment` need the current state or a peer's check too.
  The backup of a running member without a quorum is removed, which also ends 1202. `snapshot export` remains, and has the uncommitted entries as well.
  Only `accept-unverified-disks` still trusts the log. The other commands used its preview too, which could include an `AuthDisable` that would be rejected (1242).

| Rejected option | Why |
|---|---|
| Serve the backup only to loopback | A balancer, sidecar or port forward on that machine makes every caller local. |
| A proof of access to the data directory | That is a new credential, and whoever has it can export. |
| `top` without names while there is no leader | The metrics already have that, and the prefix filter would reveal which keys exist. |

- **Cost.** `top` needs a leader. A survivor whose disk has failed cannot give up the writes that are only in its memory.
- **Tests.** `auth.TestIsolatedMemberRevealsNothingToADeletedAdministrator` and `auth.TestIsolatedMemberRevealsNothingAfterAuthEnable`.
  `backup.TestExportOfRemainingMemberRestoresWithAMajority` replaces the test of the removed command.
