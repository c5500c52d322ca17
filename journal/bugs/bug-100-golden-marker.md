# Bug 100: `make test` failed on every other machine

- **Found by** the acceptance checks, on a new machine.
- **Symptom:** `TestReleasedDirectoriesOpen` reported that the release's marker did not verify its directory.
- **Cause:** the test was wrong. A marker starts with a hash of the boot ID, and a marker of another boot must be ignored. The archive's marker
  therefore worked only on the boot that recorded it.
- **Fix:** the test runs the release itself once, and copies the first 8 bytes of the marker that it writes into the archive's marker. The hash
  formula and the rest of the marker thus still come from the release. The server is unchanged.
- **Tests:** `TestReleasedDirectoriesOpen`, and `TestReleasedDirectoriesOpenAfterReboot` for the marker of another boot. Both now run for
  1ec615f and 04687cf, as do the rolling upgrades.
