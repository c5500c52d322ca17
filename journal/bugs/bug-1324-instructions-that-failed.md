# Bugs 1324, 1327, 1328 and 1331: mistakes in the manual (corrected)

A model tester found these while it followed the manual. No behaviour changed, so they have no test.

- **1324.** The kubeadm migration left `etcd.yaml` in place, so the kubelet restarted an empty etcd in the path of the restore. `docs/installation.md` now removes the manifests first. The new steps were not run under a real kubelet.
- **1327.** The runbook of `SteadykvQuotaNearlyFull` pointed to the status, which names a quota only above 100%. It now names the metrics.
  The error of a member that missed a restore advised `member add`, which fails if the restored cluster lists it. The error and `docs/backup.md` now give both cases.
- **1328.** The changelog lacked two upgrade steps of 0.5.0: `--enable-log-rotation` needs a log file, and `RELEASE` moved in the table of `status`.
- **1331.** A JSON renewal waits on a member without a quorum, where etcd answers `Unavailable`. That protects Patroni's lock, so it stays, and `docs/differences.md` lists it.
