# Bug 501: the documented migration failed with kubeadm's flags

**Found by** the acceptance checks of 0.2.0.

**Symptom and cause.** On each of kubeadm's nodes, `--initial-cluster` lists the nodes that existed when it joined. The server's flags decided the membership of a restored
directory, so the nodes never agreed on a cluster.

**Fix** (`formation.ListRestoredPeers`). A list of several members that was given to the restore applies, as in etcd. [Bug 620](bug-620-restore-with-replaced-node.md) removed the exceptions of the first fix.

**Test.** `TestRestoredMembersFormOneClusterWithKubeadmFlags` in `test/backup`.

**Cost.** Such a member now waits for the others where it exited before. `TestMembersWithDifferentDataDoNotFormACluster` checks that refusal with a peer URL that the restore did not give to the member.
