# Bug 111: an added member with an old member's name took its ID

**Found by** the model testers `operator` and `leads`.

**Symptom.** Removing the old ID ended both machines, and under cluster version 1 a write was lost.

**Cause.** `etcdctl member add` prints both members under one name. They were merged, and the first member with any of those URLs gave the ID.

**Fix.** When a member joins, `--initial-advertise-peer-urls` selects its own entries. It takes only the ID of a member that has all of its URLs.

**Tests.** `TestAddedMemberStartsWithVariablesOfEtcdctl`, `config.TestAddedMemberDoesNotTakeURLsOfMemberWithItsName` and `formation.TestMemberWithURLsOfTwoMembersTakesNeitherID`.
`add_member_with_same_name.py` holds. `same_name_loses_writes.py` now fails in its set-up, which needs the new machine to serve under the old ID.

**Cost.** A member that lists more URLs for itself than were added is refused, as by etcd.
