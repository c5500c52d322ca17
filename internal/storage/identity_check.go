package storage

import (
	"path/filepath"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
)

// stateSubdirectories has the location of the state in each layout.
var stateSubdirectories = []string{MemberDirectoryName, movingName, ""}

// HasCheckpoint reports whether the data directory at path, in any layout, has a checkpoint. Before it has joined a cluster, only a restored one has.
func HasCheckpoint(fileSystem vfs.FS, path string) bool {
	return slices.ContainsFunc(stateSubdirectories, func(subdirectory string) bool {
		return directory{fileSystem: fileSystem, root: filepath.Join(path, subdirectory)}.hasFile(checkpointName)
	})
}

// PeekIdentity returns the identity in the data directory at path, in any layout, or nil if it has none. It changes nothing.
func PeekIdentity(fileSystem vfs.FS, path string) ([]byte, error) {
	for _, subdirectory := range stateSubdirectories {
		candidate := directory{fileSystem: fileSystem, root: filepath.Join(path, subdirectory)}
		if identity, err := candidate.readSmallFile(identityName); identity != nil || err != nil {
			return identity, err
		}
	}
	return nil, nil
}
