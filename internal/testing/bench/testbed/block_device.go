package testbed

import (
	"errors"
	"fmt"
	"path/filepath"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// blockDeviceSize is the size of a sparse file, from which the file system discards free blocks.
const blockDeviceSize = "128G"

// blockDevice is a loop device with a member's data and its copy of the executable.
// A limit on a shared device would stall every user of that file system's journal,
// and the kernel keeps the pages of an executable that another process maps.
type blockDevice struct {
	mountPath, number string
}

// createBlockDevice moves the data directory and the executable of a member that has never started.
func createBlockDevice(member *localcluster.Member) (*blockDevice, error) {
	if !IsInPrivateNetwork() {
		return nil, errors.New("block devices need a process that RunInPrivateNetwork started")
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(member.DataDirectory))
	if err == nil {
		parent, err = filepath.Abs(parent) // /proc/PID/maps has resolved paths.
	}
	if err != nil {
		return nil, err
	}
	d := &blockDevice{mountPath: filepath.Join(parent, member.Name+"-disk")}
	if err := runScript(nil, `truncate --size "$3" "$1.image"; mkfs.ext4 -q -T largefile4 -J size=64 "$1.image"
		mkdir "$1"; mount -o loop,discard,noinit_itable "$1.image" "$1"; cp "$2" "$1/"; sync --file-system "$1"`,
		d.mountPath, member.Binary, blockDeviceSize); err != nil {
		return nil, fmt.Errorf("create a loop device: %w", err)
	}
	member.Binary, member.DataDirectory = filepath.Join(d.mountPath, filepath.Base(member.Binary)), filepath.Join(d.mountPath, member.Name)
	d.number, err = getDeviceNumber(d.mountPath)
	return d, err
}

// close detaches the file system lazily, because it can still be busy just after its member's exit.
func (d *blockDevice) close() error { return runScript(nil, `umount --lazy "$1"`, d.mountPath) }
