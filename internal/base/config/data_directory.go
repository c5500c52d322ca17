package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The suffixes of the default data directories.
const (
	etcdSuffix = ".etcd"
	ownSuffix  = ".steadykv"
)

// selectDataDirectory returns the default data directory of the member name: the first with a state, else the first that
// exists, else the one with newSuffix. etcd's comes first, because opening it explains the import of etcd's data.
func selectDataDirectory(name, newSuffix string) string {
	candidates := []string{name + etcdSuffix, name + ownSuffix}
	for _, isSelected := range []func(string) bool{hasState, mayExist} {
		if index := slices.IndexFunc(candidates, isSelected); index >= 0 {
			return candidates[index]
		}
	}
	return name + newSuffix
}

// hasState reports whether directory has files of steadykv, in any layout of package storage, or of etcd.
func hasState(directory string) bool {
	for _, subdirectory := range []string{"", "member", "member.moving"} {
		for _, name := range []string{"identity", "checkpoint", "segments", "quarantine", "snap", "wal"} {
			if mayExist(filepath.Join(directory, subdirectory, name)) {
				return true
			}
		}
	}
	return false
}

// mayExist is true for a path that cannot be examined, so that opening it reports the cause.
func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
