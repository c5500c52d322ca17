# Bug 216: `kubeadm reset` left the store on the node

- **Found by** the model tester `kubernetes`.
- **Cause:** the manifest's volume had another name and path than kubeadm's.
- **Fix:** it is `etcd-data` at `/var/lib/etcd`.
- **Test:** `TestStaticPodSurvivesCatchUpAndKeepsItsMarker`. The tester's script names the old path, so it needs the new one.
- **Cost:** a node that adopts the new manifest must move its directory.
