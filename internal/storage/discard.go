package storage

import "steadykv.example/steadykv/internal/base/vfs"

// MoveStateAside moves the state of the unused data directory at path, in either layout, to its subdirectory destinationName.
// After a crash, the directory has the whole state or none.
func MoveStateAside(fileSystem vfs.FS, path, destinationName string) error {
	data := dataDirectory{directory{fileSystem: fileSystem, root: path}}
	location, err := lockState(data)
	if err != nil {
		return err
	}
	defer location.Close()
	if location.memberLock == nil {
		if err := location.moveToMember(); err != nil {
			return err
		}
	}
	if err := fileSystem.Rename(data.getPath(MemberDirectoryName), data.getPath(destinationName)); err != nil {
		return err
	}
	return data.syncDirectories("")
}
