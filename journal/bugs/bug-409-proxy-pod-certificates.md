# Bug 409: the proxy's pod locked kube-apiserver out when its certificate was replaced

- **Found by** the model tester `kubernetes`.
- **Cause:** the mount of a single file keeps the old inode.
- **Fix:** the pod mounts the directory `/etc/kubernetes/pki/etcd` read-only, as a member's does. It presents `healthcheck-client.crt` to the members,
  and accepts kube-apiserver by its common name, so it needs none of that server's files.
- **Test:** `TestProxyPodHasSafeFlagsAndItsFiles` requires exactly that mount, every file in it, and that one name. The script passes.
- **Cost:** the pod can read the key of etcd's authority, but no key of Kubernetes. With auth enabled, the members see the user `kube-etcd-healthcheck-client`.
