package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const operatorFileName = "backup.db"

// fillFlatState leaves a running member at cluster version 3 with a checkpoint, a quarantine and a file of the operator.
func (f *fixture) fillFlatState() {
	f.mustOpen()
	f.requireNoError(f.storage.UseFlatLayout())
	f.requireNoError(f.storage.directory.markCorrupt("earlier damage"))
	f.mustOpen()
	f.requireNoError(f.storage.WriteIdentity([]byte(testIdentity)))
	f.requireNoError(vfs.ReplaceFile(f.config.FS, filepath.Join(f.config.Directory, operatorFileName), nil))
	f.commitConfiguration(version.Cluster3)
	f.writeHistory(50, 10)
}

func (f *fixture) listNames(subdirectory string) []string {
	names, err := directory{f.config.FS, f.config.Directory}.listNames(subdirectory)
	f.requireNoError(err)
	return slices.DeleteFunc(names, func(name string) bool { return name == vfs.LockName })
}

func (f *fixture) expectMemberLayout() {
	f.t.Helper()
	if names := f.listNames(""); !slices.Equal(names, []string{operatorFileName, MemberDirectoryName}) {
		f.t.Fatalf("the data directory has %q, expected only the operator's file and member", names)
	}
}

// expectWholeState restarts the member that fillFlatState created.
func (f *fixture) expectWholeState() {
	f.t.Helper()
	expectedIndex := uint64(len(f.model.committed))
	f.expectStatus(raft.DiskVerified)
	quarantines := f.storage.ListQuarantines()
	if f.restored.Applied.Index != expectedIndex || string(f.storage.ReadIdentity()) != testIdentity || len(quarantines) != 1 {
		f.t.Fatalf("applied index %d, identity %q and quarantines %v, expected index %d and one quarantine",
			f.restored.Applied.Index, f.storage.ReadIdentity(), quarantines, expectedIndex)
	}
}

// expectSafeForOtherPrograms checks what a restore script and release 0.4.0 rely on.
func (f *fixture) expectSafeForOtherPrograms() {
	f.t.Helper()
	isWhole := func(subdirectory string) bool {
		names := f.listNames(subdirectory)
		return !slices.ContainsFunc([]string{formatName, identityName, checkpointName, quarantineName}, func(name string) bool { return !slices.Contains(names, name) }) &&
			len(f.listNames(filepath.Join(subdirectory, segmentsName))) > 0
	}
	if slices.Contains(f.listNames(""), MemberDirectoryName) {
		flatNames, err := dataDirectory{directory{f.memory, testDirectory}}.listStateNames("")
		f.requireNoError(err)
		if !isWhole(MemberDirectoryName) || len(flatNames) > 0 {
			f.t.Fatalf("member has %q, and %q are beside it", f.listNames(MemberDirectoryName), flatNames)
		}
		return
	}
	_, formatVersion, err := directory{f.memory, testDirectory}.readVersionedFile(formatName)
	f.requireNoError(err)
	if !isWhole("") && formatVersion != uint32(version.Cluster4) {
		f.t.Fatalf("release 0.4.0 would open the incomplete state %q, whose format version is %d", f.listNames(""), formatVersion)
	}
}

// runInterrupted fails every change of the disk after changeCount, and reports whether run reached that.
func (f *fixture) runInterrupted(changeCount int, run func()) bool {
	f.memory.SetHook(func(vfs.Operation, string) error {
		changeCount--
		if changeCount < 0 {
			return errCrashed
		}
		return nil
	})
	defer f.memory.SetHook(nil)
	run()
	return changeCount < 0
}

func TestStateMovesIntoMemberOnlyAfterVersion4IsCommitted(t *testing.T) {
	f := newFixture(t, 1)
	f.fillFlatState()
	f.appendConfiguration(version.Cluster4)
	f.waitUntilQuiet()
	f.mustOpen()
	f.waitUntilQuiet()
	if names := f.listNames(""); slices.Contains(names, MemberDirectoryName) || slices.Contains(names, movingName) {
		t.Fatalf("before the commit, the data directory has %q", names)
	}
	f.commitConfiguration(version.Cluster4)
	f.maintainUntilIdle()
	f.expectMemberLayout()
	if path, expected := f.storage.ListQuarantines()[0].Path, filepath.Join(testStateDirectory, quarantineName); path != expected {
		t.Errorf("the quarantine has the path %q, expected %q", path, expected)
	}
	f.writeHistory(50, 10)
	f.expectMemberLayout()
	f.expectWholeState()
}

// Each move is interrupted before each of its changes in turn, and the Open that follows at a random one.
func TestInterruptedMoveLosesNothing(t *testing.T) {
	for name, prepareMove := range map[string]func(f *fixture) (move func() error){
		"into member": func(f *fixture) func() error {
			f.commitConfiguration(version.Cluster4)
			return f.storage.moveToMemberIfDue
		},
		"out of member": func(f *fixture) func() error {
			f.requireNoError(f.storage.location.moveToMember())
			return f.storage.UseFlatLayout
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for changeCount, wasInterrupted := 0, true; wasInterrupted; changeCount++ {
				for seed := range uint64(24) {
					f := newFixture(t, seed)
					f.fillFlatState()
					move := prepareMove(f)
					crash := func() {
						f.crashProcess()
						if f.random.IntN(4) != 0 {
							f.memory.LosePower(f.random)
						}
						f.expectSafeForOtherPrograms()
					}
					wasInterrupted = f.runInterrupted(changeCount, func() { _ = move() })
					crash()
					f.runInterrupted(f.random.IntN(12), func() { _ = f.open() })
					crash()
					f.expectWholeState()
					f.commitConfiguration(version.Cluster4)
					f.maintainUntilIdle()
					f.expectMemberLayout()
					f.expectWholeState()
				}
			}
		})
	}
}

// All members move at once, so a directory that cannot move must not stop its member.
func TestRejectedMoveLeavesStateInUse(t *testing.T) {
	for _, rejectedName := range []string{segmentsName, checkpointName} {
		f := newFixture(t, 1)
		f.fillFlatState()
		f.memory.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRename && path == filepath.Join(testDirectory, rejectedName) {
				return syscall.EBUSY
			}
			return nil
		})
		f.commitConfiguration(version.Cluster4)
		f.writeHistory(20, 10)
		f.expectWholeState()
		f.maintainUntilIdle()
		if names := f.listNames(""); slices.Contains(names, MemberDirectoryName) || slices.Contains(names, movingName) {
			t.Fatalf("after a refused move, the data directory has %q", names)
		}
		f.memory.SetHook(nil)
		f.waitUntilQuiet()
		f.now += moveRetryInterval
		f.maintainUntilIdle()
		f.expectMemberLayout()
		f.expectWholeState()
	}
}

func TestMoveOnDiskFailsNoConcurrentWriteOrRead(t *testing.T) {
	f := newFixture(t, 1)
	f.config.FS, f.config.Directory = vfs.OS{}, filepath.Join(t.TempDir(), "data")
	f.fillFlatState()
	f.commitConfiguration(version.Cluster4)
	var mover sync.WaitGroup
	defer mover.Wait()
	done := make(chan struct{})
	mover.Go(func() {
		defer close(done)
		for range 10 {
			if err := errors.Join(f.storage.location.moveToMember(), f.storage.UseFlatLayout()); err != nil {
				t.Error(err)
			}
		}
	})
	for isDone := false; !isDone; {
		select {
		case <-done:
			isDone = true
		default:
		}
		f.commitOperations(f.newPut(fmt.Sprint("key", f.random.IntN(10)), 700))
		f.requireNoError(f.model.checkMachine(t, f.storage.Machine()))
	}
	f.maintainUntilIdle()
	f.expectMemberLayout()
	f.expectWholeState()
}

func TestExportReadsInterruptedMove(t *testing.T) {
	f := newFixture(t, 1)
	f.config.FS, f.config.Directory = vfs.OS{}, filepath.Join(t.TempDir(), "data")
	f.fillFlatState()
	f.commitConfiguration(version.Cluster4)
	data := f.storage.location.data
	f.crashProcess()
	f.requireNoError(data.beginMoveToMember())
	f.requireNoError(os.Rename(data.getPath(segmentsName), data.getPath(movingName, segmentsName)))
	opened, err := OpenReadOnly(ReadOnlyOptions{Directory: data.root})
	f.requireNoError(err)
	defer opened.Close()
	if index := opened.Machine.Applied().Index; index != uint64(len(f.model.committed)) || len(opened.Losses) > 0 {
		t.Fatalf("applied index %d and losses %q, expected %d and none", index, opened.Losses, len(f.model.committed))
	}
	f.requireNoError(f.model.checkMachine(t, opened.Machine))
}

func TestAmbiguousDirectoryIsRejectedUnchanged(t *testing.T) {
	for expected, paths := range map[string][]string{
		"belongs to etcd": {"member/snap/db", "member/wal/0.wal"},
		"two states":      {"member/identity", "identity"},
		"layout of":       {"member/identity", "member.moving/format"},
		"is inside":       {"member/identity", "member/member/identity"},
	} {
		root := t.TempDir()
		for _, path := range paths {
			if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700), os.WriteFile(filepath.Join(root, path), nil, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		_, openErr := Open(Config{Directory: root})
		_, creationErr := BeginCreation(Config{Directory: root})
		_, readErr := OpenReadOnly(ReadOnlyOptions{Directory: root})
		for _, err := range []error{openErr, creationErr, readErr} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q: the error is %v, expected %q", paths, err, expected)
			}
		}
		if files, _ := filepath.Glob(filepath.Join(root, "*", vfs.LockName)); len(files) > 0 || !errors.Is(os.Remove(filepath.Join(root, vfs.LockName)), os.ErrNotExist) {
			t.Errorf("%q: the refused directory has a lock file", paths)
		}
	}
}
