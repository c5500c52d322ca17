package member

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/storage"
)

// selectLayout lets the previous release open the directory of a member that is about to run at clusterVersion.
func selectLayout(store *storage.Storage, clusterVersion version.Cluster) error {
	if clusterVersion >= version.Cluster4 {
		return nil
	}
	if store.Machine().HasLimitState() {
		return fmt.Errorf("the restored backup has limits, which cluster version %d cannot store; start every member with a --max-cluster-version of at least %d, "+
			"or restore a file from etcdctl snapshot save with release 0.4.0", clusterVersion, version.Cluster4)
	}
	return store.UseFlatLayout()
}

// AccessStateFile is storage.Storage.AccessFile. It waits until the member belongs to a cluster, and does nothing if it stops first.
func (m *Member) AccessStateFile(name string, access func(path string) error) error {
	select {
	case <-m.started:
	case <-m.ctx.Done():
	}
	if n := m.node.Load(); n != nil {
		return n.storage.AccessFile(name, access)
	}
	return nil
}

// ReplaceStateFile is storage.Storage.ReplaceFile. It does nothing before the member belongs to a cluster.
func (m *Member) ReplaceStateFile(name string, data []byte) error {
	n := m.node.Load()
	if n == nil {
		return nil
	}
	err := n.storage.ReplaceFile(name, data)
	// The sync may have consumed an error that concerns the log too.
	if vfs.IsDeviceFailure(err) {
		n.fail(err)
	}
	return err
}
