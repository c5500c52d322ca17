package storage

import (
	"os"
	"path/filepath"
	"slices"
)

// HasIdentity reports whether the data directory at path, in any layout, belongs to a member of a cluster. It changes nothing.
func HasIdentity(path string) bool {
	return slices.ContainsFunc([]string{MemberDirectoryName, movingName, ""}, func(subdirectory string) bool {
		_, err := os.Stat(filepath.Join(path, subdirectory, identityName))
		return err == nil
	})
}
