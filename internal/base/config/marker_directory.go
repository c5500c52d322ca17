package config

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// defaultMarkerDirectory is a variable for tests, which must not touch that of the machine.
var defaultMarkerDirectory = "/dev/shm/steadykv"

// selectMarkerDirectory returns shared, or a sibling for userID if a member of another user has created shared.
// A sibling stays in use until the next reboot, because the markers in the other directory would be outdated.
// A mounted directory gets no sibling, which would end with its container.
func selectMarkerDirectory(shared string, userID int) string {
	own := fmt.Sprint(shared, "-", userID)
	if info, err := os.Lstat(own); err == nil && info.IsDir() && int(getStat(info).Uid) == userID {
		return own
	}
	info, err := os.Stat(shared)
	parent, parentErr := os.Stat(filepath.Dir(shared))
	if err == nil && parentErr == nil && int(getStat(info).Uid) != userID && info.Mode().Perm() == 0o700 && getStat(info).Dev == getStat(parent).Dev {
		return own
	}
	return shared
}

func getStat(info os.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }
