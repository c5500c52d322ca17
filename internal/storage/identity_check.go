package storage

import (
	"path/filepath"

	"steadykv.example/steadykv/internal/base/vfs"
)

// PeekIdentity returns the identity in the data directory at path, in any layout, or nil if it has none. It changes nothing.
func PeekIdentity(fileSystem vfs.FS, path string) ([]byte, error) {
	for _, subdirectory := range []string{MemberDirectoryName, movingName, ""} {
		candidate := directory{fileSystem: fileSystem, root: filepath.Join(path, subdirectory)}
		if identity, err := candidate.readSmallFile(identityName); identity != nil || err != nil {
			return identity, err
		}
	}
	return nil, nil
}
