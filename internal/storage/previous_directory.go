package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// CheckPreviousDirectory fails if a member's data is still in previous, its path in an earlier
// deployment, and not only in current. It also detects a move of previous into current, which mv performs if current exists.
func CheckPreviousDirectory(current, previous string) error {
	currentInfo, _ := os.Stat(current) // Open reports a failure.
	for _, path := range []string{previous, filepath.Join(current, filepath.Base(previous))} {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, currentInfo) {
			continue
		}
		for _, name := range []string{identityName, segmentsName, filepath.Join(MemberDirectoryName, identityName), filepath.Join(MemberDirectoryName, segmentsName), filepath.Join(movingName, formatName)} {
			_, err := os.Stat(filepath.Join(path, name))
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if err != nil {
				return fmt.Errorf("--previous-data-dir: %w", err)
			}
			if path != previous {
				return fmt.Errorf("%q has this member's data, which belongs directly in --data-dir %q; stop this member and move all of it there", path, current)
			}
			return fmt.Errorf("--previous-data-dir %q still has a member's data, but --data-dir is %q; stop this member, move any %[2]q away, "+
				"and run `mv -T %[1]s %[2]s`; if %[2]q already has the current data, or the old data is obsolete, empty %[1]q instead", previous, current)
		}
	}
	return nil
}
