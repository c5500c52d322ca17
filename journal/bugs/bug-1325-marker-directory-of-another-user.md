# Bug 1325: one start as root disabled the service's restart marker

- **Found by** a model tester that followed the quick start and then installed the systemd unit.
- **Symptom.** Every restart counted as a reboot, so two crashes beside a stopped member needed the operator. A quick start by any other user did the same.
- **Cause.** The first user creates `/dev/shm/steadykv` with mode 0700, and it lasts until a reboot.
- **Fix.** With the default `--marker-dir`, a member that finds that directory private to another user uses `/dev/shm/steadykv-UID`, and keeps it while it exists.
  A mounted directory is not replaced, because a container's own `/dev/shm` ends with it. Status still reports that case.
- **Rejected.** A sticky, world-writable directory helps only if root creates it, and lets any user occupy the names of the records.
  A directory for each user in every case would lose the markers at an upgrade, and bypass the documented mounts.
- **Tests.** `config.TestUserGetsOwnMarkerDirectoryBesideThatOfAnotherUser` and `TestLoadSelectsMarkerDirectoryOnlyForTheDefault`. They replace an expected failure that gave `storage` one fixed directory for both users.
  With real processes, the second user's status had the error before the fix, and has none with it.
