package state

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// DigestUnused decides a compare from a logged value, which only some members have, and which no budget counts.
func TestNoClusterVersionChargesComparesOfLoggedValues(t *testing.T) {
	for clusterVersion := version.MinCluster; clusterVersion <= version.MaxCluster; clusterVersion++ {
		if m := newMachineOfVersion(t, clusterVersion); m.getBudget(&batch{}) != nil && m.getDigestPolicy() == mvcc.DigestUnused {
			t.Errorf("cluster version %d has a budget and DigestUnused", clusterVersion)
		}
	}
}
