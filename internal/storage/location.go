package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	// moveRetryInterval follows a move into member that failed without an effect.
	moveRetryInterval = time.Minute
	// fileStepBytes bounds the data of ReplaceFile that a sync of the log can queue behind.
	fileStepBytes = 256 << 10
)

// stateLocation holds the locks of a data directory, and moves its state while that is in use.
// layout.go has the protocol. It implements vfs.DirectoryLock.
type stateLocation struct {
	data     dataDirectory
	dataLock vfs.DirectoryLock
	// root is where the state was at Open. files translates the paths below it.
	root  string
	files *vfs.Movable
	// memberLock is nil in the flat layout. It changes within files.Move, and with maintainer.mutex held.
	memberLock  vfs.DirectoryLock
	nextAttempt time.Duration
}

// lockState creates and locks the data directory, and prepares its layout.
func lockState(data dataDirectory) (*stateLocation, error) {
	if err := data.fileSystem.MakeDirectory(data.root); err != nil {
		return nil, err
	}
	dataLock, err := data.fileSystem.Lock(data.root)
	if err != nil {
		return nil, err
	}
	l := &stateLocation{data: data, dataLock: dataLock, root: data.root}
	isFlat, err := data.prepareLayout()
	if err == nil && !isFlat {
		l.root, err = l.lockMember()
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	l.files = vfs.NewMovable(data.fileSystem, l.root)
	return l, nil
}

func (l *stateLocation) lockMember() (path string, err error) {
	path = l.data.getPath(MemberDirectoryName)
	l.memberLock, err = l.data.fileSystem.Lock(path)
	return path, err
}

// Check implements vfs.DirectoryLock.
func (l *stateLocation) Check() error {
	return l.files.Access(l.root, func(string) error {
		if l.memberLock != nil {
			return l.memberLock.Check()
		}
		return l.dataLock.Check()
	})
}

// Close implements vfs.DirectoryLock.
func (l *stateLocation) Close() error {
	if l.memberLock != nil {
		l.memberLock.Close()
	}
	return l.dataLock.Close()
}

// moveToMember leaves the state flat and usable after an error, unless vfs.IsDeviceFailure is true for it.
func (l *stateLocation) moveToMember() error {
	if err := l.data.beginMoveToMember(); err != nil {
		return err
	}
	var rejection error
	err := l.files.Move(func() (string, error) {
		// A directory that was replaced meanwhile must not change.
		if err := l.dataLock.Check(); err != nil {
			rejection = err
			return l.data.root, nil
		}
		rejection = l.data.moveState("", movingName)
		if vfs.IsDeviceFailure(rejection) {
			return "", rejection
		} else if rejection != nil {
			return l.data.root, l.data.publishFlat()
		}
		if err := l.data.publishMember(); err != nil {
			return "", err
		}
		return l.lockMember()
	})
	if err != nil {
		return err
	}
	return rejection
}

func (l *stateLocation) moveToFlat() error {
	return l.files.Move(func() (string, error) {
		if err := l.data.beginMoveToFlat(); err != nil {
			return "", err
		}
		l.memberLock.Close()
		l.memberLock = nil
		return l.data.root, l.data.publishFlat()
	})
}

// moveToMemberIfDue is the step of maintenance that ends the flat layout, once cluster version 4 is committed.
func (s *Storage) moveToMemberIfDue() error {
	l := s.location
	if l.memberLock != nil || s.machine.ClusterVersion() < version.Cluster4 || s.format.storedVersion.Load() < uint32(version.Cluster4) || s.config.Now() < l.nextAttempt {
		return nil
	}
	started, path := s.config.Now(), l.data.getPath(MemberDirectoryName)
	l.nextAttempt = started + moveRetryInterval
	s.format.fileMutex.Lock()
	err := l.moveToMember()
	s.format.fileMutex.Unlock()
	if vfs.IsDeviceFailure(err) {
		return fmt.Errorf("move the state into %q: %w", path, err)
	} else if err != nil {
		s.config.Logger.Warn("cannot move the state into its subdirectory; retrying", "directory", path, "error", err)
		return nil
	}
	s.config.Logger.Info("moved the state into its subdirectory", "directory", path, "duration", s.config.Now()-started)
	s.setQuarantineParent(path)
	return nil
}

// UseFlatLayout moves the state to where release 0.4.0 expects it. It stays there until cluster version 4 is applied.
// After an error, the Storage can only be closed.
func (s *Storage) UseFlatLayout() error {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	l := s.location
	if l.memberLock == nil {
		return nil
	}
	if err := l.moveToFlat(); err != nil {
		return fmt.Errorf("move the state out of %q, as cluster version 3 requires: %w", l.data.getPath(MemberDirectoryName), err)
	}
	s.setQuarantineParent(l.data.root)
	return nil
}

func (s *Storage) setQuarantineParent(parent string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var moved []Quarantine
	for _, quarantine := range s.quarantines {
		quarantine.Path = filepath.Join(parent, filepath.Base(quarantine.Path))
		moved = append(moved, quarantine)
	}
	s.quarantines = moved
}

// AccessFile calls access with the path of the file name, which must be in stateNames.
// That path is valid only until access returns, and access must not call s.
func (s *Storage) AccessFile(name string, access func(path string) error) error {
	if err := s.location.Check(); errors.Is(err, vfs.ErrDirectoryLost) {
		return err
	}
	return s.location.files.Access(s.directory.getPath(name), access)
}

// ReplaceFile durably sets the content of the file name, which must be in stateNames.
func (s *Storage) ReplaceFile(name string, data []byte) error {
	path := s.directory.getPath(name)
	err := vfs.ReplaceFileInSteps(s.config.FS, path, data, fileStepBytes)
	if vfs.IsNoSpace(err) {
		return errors.Join(err, vfs.RemoveIfPresent(s.config.FS, path+vfs.TemporarySuffix))
	}
	return err
}

// GetFilePath returns the current path of the file name, for a message.
func (s *Storage) GetFilePath(name string) string {
	path := s.directory.getPath(name)
	// After a failed move, the first path is as good as any.
	_ = s.AccessFile(name, func(currentPath string) error {
		path = currentPath
		return nil
	})
	return path
}
