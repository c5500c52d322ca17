# Bug 409: the proxy's pod locked kube-apiserver out when its certificate was replaced

- **Found by** the model tester `kubernetes`.
- **Cause:** the mount of a single file keeps the old inode.
- **Fix:** the pod mounts `/etc/kubernetes/pki` read-only, as kube-apiserver's does.
- **Test:** `TestProxyPodHasSafeFlagsAndItsFiles` requires each file to be in a mounted directory.
- **Cost:** the pod can read the authorities' keys in that directory.
