package vfs

import (
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

// DiskFault describes the behaviour of a Faulty file system. The zero value is
// a healthy disk. Durations are nanoseconds in JSON. The sync delays add up.
type DiskFault struct {
	// SyncMedian and SyncP99 define a log-normal delay of every sync. The delay
	// is constant if SyncP99 is not above SyncMedian.
	SyncMedian time.Duration `json:"sync_median,omitempty"`
	SyncP99    time.Duration `json:"sync_p99,omitempty"`
	// TailProbability is the fraction of syncs that TailDelay is added to.
	TailProbability float64       `json:"tail_probability,omitempty"`
	TailDelay       time.Duration `json:"tail_delay,omitempty"`
	// SyncDelay is added to every sync.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// Writes and syncs block during the first StallDuration of every
	// StallPeriod, counted from Set. With no period there is a single stall.
	StallDuration time.Duration `json:"stall_duration,omitempty"`
	StallPeriod   time.Duration `json:"stall_period,omitempty"`
	// Hang blocks reads, writes, syncs and name changes until the next Set.
	Hang bool `json:"hang,omitempty"`
	// SyncError fails every sync with EIO.
	SyncError bool `json:"sync_error,omitempty"`
	// NoSpace fails every write and file creation with ErrNoSpace.
	NoSpace bool `json:"no_space,omitempty"`
	// OpenErrno, unless it is 0, fails every operation that needs a new descriptor.
	// ReadErrno fails every read, and WriteErrno every write and file creation.
	OpenErrno  syscall.Errno `json:"open_errno,omitempty"`
	ReadErrno  syscall.Errno `json:"read_errno,omitempty"`
	WriteErrno syscall.Errno `json:"write_errno,omitempty"`
}

// p99StandardScore is the 99th percentile of the standard normal distribution.
const p99StandardScore = 2.3263

func (d DiskFault) sampleSyncDelay(random *rand.Rand) time.Duration {
	delay := d.SyncMedian
	if d.SyncMedian > 0 && d.SyncP99 > d.SyncMedian {
		sigma := math.Log(float64(d.SyncP99)/float64(d.SyncMedian)) / p99StandardScore
		delay = time.Duration(float64(delay) * math.Exp(sigma*random.NormFloat64()))
	}
	if random.Float64() < d.TailProbability {
		delay += d.TailDelay
	}
	return delay + d.SyncDelay
}

// getRemainingStall returns how long a write blocks that starts elapsed after Set.
func (d DiskFault) getRemainingStall(elapsed time.Duration) time.Duration {
	if d.StallPeriod > 0 {
		elapsed %= d.StallPeriod
	}
	return max(d.StallDuration-elapsed, 0)
}

// Faulty injects a DiskFault into another file system, in real time.
type Faulty struct {
	FS
	mutex  sync.Mutex
	random *rand.Rand
	active activeFault
}

type activeFault struct {
	DiskFault
	start    time.Time
	replaced chan struct{} // closed by the next Set
}

// NewFaulty wraps fileSystem, with no fault set.
func NewFaulty(fileSystem FS) *Faulty {
	return &Faulty{
		FS:     fileSystem,
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		active: activeFault{replaced: make(chan struct{})},
	}
}

// Set replaces the fault, and ends the delays of the previous one.
func (f *Faulty) Set(fault DiskFault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.active.replaced)
	f.active = activeFault{fault, time.Now(), make(chan struct{})}
}

func (a activeFault) sleep(duration time.Duration) {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-a.replaced:
		}
	}
}

func (f *Faulty) getFault() activeFault {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.active
}

// waitWhileHung returns the first fault that is not a hang.
func (f *Faulty) waitWhileHung() activeFault {
	for {
		fault := f.getFault()
		if !fault.Hang {
			return fault
		}
		<-fault.replaced
	}
}

func (f *Faulty) waitWhileStalled() activeFault {
	fault := f.waitWhileHung()
	if fault.StallDuration > 0 {
		fault.sleep(fault.getRemainingStall(time.Since(fault.start)))
	}
	return fault
}

// newInjectedError returns nil if errno is 0.
func newInjectedError(operation Operation, path string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return &fs.PathError{Op: string(operation) + " (injected fault)", Path: path, Err: errno}
}

func (f *Faulty) injectOpenFault(path string) error {
	return newInjectedError(OperationOpen, path, f.getFault().OpenErrno)
}

func (f *Faulty) injectWriteFault(path string) error {
	fault := f.waitWhileStalled()
	if fault.NoSpace {
		fault.WriteErrno = ErrNoSpace
	}
	return newInjectedError(OperationWrite, path, fault.WriteErrno)
}

func (f *Faulty) injectSyncFault(path string) error {
	fault := f.waitWhileStalled()
	f.mutex.Lock()
	delay := fault.sampleSyncDelay(f.random)
	f.mutex.Unlock()
	fault.sleep(delay)
	if fault.SyncError {
		return markSyncFailure(newInjectedError(OperationSync, path, syscall.EIO))
	}
	return nil
}

// Open implements FS.
func (f *Faulty) Open(path string, flags OpenFlags) (File, error) {
	if err := f.injectOpenFault(path); err != nil {
		return nil, err
	}
	if flags&Create != 0 {
		if err := f.injectWriteFault(path); err != nil {
			return nil, err
		}
	}
	file, err := f.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return &faultyFile{file, f, path}, nil
}

// Remove implements FS.
func (f *Faulty) Remove(path string) error {
	f.waitWhileStalled()
	return f.FS.Remove(path)
}

// Rename implements FS.
func (f *Faulty) Rename(oldPath, newPath string) error {
	f.waitWhileStalled()
	return f.FS.Rename(oldPath, newPath)
}

// SyncDirectory implements FS.
func (f *Faulty) SyncDirectory(path string) error {
	if err := f.injectOpenFault(path); err != nil {
		return err
	}
	if err := f.injectSyncFault(path); err != nil {
		return err
	}
	return f.FS.SyncDirectory(path)
}

// List implements FS.
func (f *Faulty) List(path string) ([]string, error) {
	if err := f.injectOpenFault(path); err != nil {
		return nil, err
	}
	return f.FS.List(path)
}

type faultyFile struct {
	File
	faulty *Faulty
	path   string
}

func (f *faultyFile) ReadAt(destination []byte, offset int64) (int, error) {
	if err := newInjectedError(OperationRead, f.path, f.faulty.waitWhileHung().ReadErrno); err != nil {
		return 0, err
	}
	return f.File.ReadAt(destination, offset)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.faulty.injectWriteFault(f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Truncate(size int64) error {
	f.faulty.waitWhileStalled()
	return f.File.Truncate(size)
}

func (f *faultyFile) Sync() error {
	if err := f.faulty.injectSyncFault(f.path); err != nil {
		return err
	}
	return f.File.Sync()
}
