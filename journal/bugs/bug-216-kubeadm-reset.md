# Bug 216: `kubeadm reset` left the store on the node

- **Found by** the model tester `kubernetes`.
- **Cause:** the manifest's volume had another name and path than kubeadm's.
- **Fix:** it is `etcd-data` at `/var/lib/etcd`.
- **Test:** `TestStaticPodSurvivesCatchUpAndKeepsItsMarker`. The tester's script names the old path, so it needs the new one.
- **Regression:** a node that took the new manifest without moving `/var/lib/steadykv` started empty, so a cluster of one served an empty store. The manifest now
  mounts that path too, and passes it as `--previous-data-dir`. The member exits with the remedy while data is left there, or was moved into a subdirectory of `/var/lib/etcd`.
  Serving from the old path instead would have kept this bug, and revived the store after a reset. `TestMemberDoesNotStartBesideItsPreviousDataDirectory` shows it.
- **Cost:** a node that adopts the new manifest must move its directory. The kubelet creates an empty `/var/lib/steadykv`.
