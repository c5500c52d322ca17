package vfs

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// directoryRename is the rename of a directory of Memory that is not durable yet.
type directoryRename struct{ oldPath, newPath string }

func (m *Memory) renameDirectory(oldPath, newPath string) error {
	switch {
	case m.directories[newPath] || m.files[newPath] != nil:
		return &fs.PathError{Op: string(OperationRename), Path: newPath, Err: syscall.EEXIST}
	case !m.directories[filepath.Dir(newPath)]:
		return &fs.PathError{Op: string(OperationRename), Path: newPath, Err: syscall.ENOENT}
	}
	if err := m.runHook(OperationRename, oldPath); err != nil {
		return err
	}
	m.replacePrefix(oldPath, newPath)
	m.directoryRenames = append(m.directoryRenames, directoryRename{oldPath, newPath})
	return nil
}

// replacePrefix renames every path at or below oldPrefix, whether it is durable or not.
func (m *Memory) replacePrefix(oldPrefix, newPrefix string) {
	replace := func(path string) string {
		if path == oldPrefix || strings.HasPrefix(path, oldPrefix+string(filepath.Separator)) {
			return newPrefix + path[len(oldPrefix):]
		}
		return path
	}
	replaceKeys(m.directories, replace)
	replaceKeys(m.files, replace)
	replaceKeys(m.durableFiles, replace)
	for index := range m.nameChanges {
		change := &m.nameChanges[index]
		change.oldPath, change.newPath = replace(change.oldPath), replace(change.newPath)
	}
}

func replaceKeys[Value any](values map[string]Value, replace func(string) string) {
	previous := maps.Clone(values)
	clear(values)
	for key, value := range previous {
		values[replace(key)] = value
	}
}

// syncDirectoryRenames makes the renames into and out of directory durable.
func (m *Memory) syncDirectoryRenames(directory string) {
	m.directoryRenames = slices.DeleteFunc(m.directoryRenames, func(rename directoryRename) bool {
		return filepath.Dir(rename.oldPath) == directory || filepath.Dir(rename.newPath) == directory
	})
}

// loseDirectoryRenames undoes each rename that is not durable, unless survives returns true.
func (m *Memory) loseDirectoryRenames(survives func() bool) {
	for _, rename := range slices.Backward(m.directoryRenames) {
		if !survives() {
			m.replacePrefix(rename.newPath, rename.oldPath)
		}
	}
	m.directoryRenames = nil
}
