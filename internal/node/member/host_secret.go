package member

import (
	"fmt"
	"path/filepath"

	"steadykv.example/steadykv/internal/storage"
)

// A host secret is stored beside the host records, so that no copy of the data directory has it.

func (m *Member) getHostSecretName(kind string) string {
	view := m.GetView()
	return fmt.Sprintf("%s-%016x-%016x", kind, view.ClusterID, view.ID)
}

// ReadHostSecret returns each readable copy of the last WriteHostSecret with kind. The member must belong to a cluster.
func (m *Member) ReadHostSecret(kind string) (copies [][]byte) {
	for _, directory := range m.getHostRecords().directories {
		// WriteHostSecret reports a directory that cannot be used.
		if content, _ := storage.ReadHostRecord(filepath.Join(directory, m.getHostSecretName(kind))); content != nil {
			copies = append(copies, content)
		}
	}
	return copies
}

// WriteHostSecret durably stores content, which only the process's user can read. The member must belong to a cluster.
func (m *Member) WriteHostSecret(kind string, content []byte) error {
	return m.getHostRecords().writeRecord(m.getHostSecretName(kind), content)
}
