package member

import (
	"errors"
	"fmt"
	"os"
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
	for _, directory := range m.hostRecords.directories {
		// WriteHostSecret reports a directory that cannot be used.
		if content, _ := storage.ReadHostRecord(filepath.Join(directory, m.getHostSecretName(kind))); content != nil {
			copies = append(copies, content)
		}
	}
	return copies
}

// WriteHostSecret durably stores content, which only the process's user can read. The member must belong to a cluster.
// It omits a directory inside the data directory, as the default is if that is the user's home.
func (m *Member) WriteHostSecret(kind string, content []byte) (err error) {
	var outside hostRecords
	for _, directory := range m.hostRecords.directories {
		if isInsideDirectory(directory, m.config.DataDirectory) {
			err = errors.Join(err, fmt.Errorf("%q is inside the data directory %q", directory, m.config.DataDirectory))
		} else {
			outside.directories = append(outside.directories, directory)
		}
	}
	return errors.Join(err, outside.writeRecord(m.getHostSecretName(kind), content))
}

// isInsideDirectory reports whether path, which need not exist, or one of its parents is the same file as directory.
func isInsideDirectory(path, directory string) bool {
	// os.SameFile is false for the result of a failed os.Stat.
	directoryInfo, _ := os.Stat(directory)
	// Without a working directory, nothing can be written at a relative path.
	path, _ = filepath.Abs(path)
	for previous := ""; path != previous; previous, path = path, filepath.Dir(path) {
		if info, _ := os.Stat(path); os.SameFile(info, directoryInfo) {
			return true
		}
	}
	return false
}
