package storage

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	defaultSegmentBytes      = 32 << 20
	defaultMinReplaySegments = 8
	defaultStepBytes         = 1 << 20
	defaultPoolHorizon       = 10 * time.Minute
	// A trim or a checkpoint of defaultMinScheduledVersions takes about 50 ms.
	defaultMinScheduledVersions = 250_000
	// An import into a store below defaultMinDiskLogVersions takes about a second.
	defaultMinDiskLogVersions = 100_000
	maxSupportedSegmentBytes  = 1 << 30
)

// DefaultRestoredLogBytes is the default of Config.RestoredLogBytes.
const DefaultRestoredLogBytes = 64 << 20

// Config configures a Storage. Only Directory is required. A deterministic
// caller also sets FS, RunID and Now.
type Config struct {
	// FS defaults to vfs.NewAnchoredOS.
	FS        vfs.FS
	Directory string
	// OpenMarker returns the restart marker of the member that identity
	// describes, or nil if identity names no member yet. It is called by Open
	// and WriteIdentity, and the Storage closes the result. Without a marker a
	// disk is never verified.
	OpenMarker func(identity []byte) (Marker, error)
	// DeletesUnreadableFiles lets Open delete an unreadable file that the marker proves to be free.
	// Open then also deletes an unreadable record of the last segment.
	// The caller sets it once a device error has outlasted one Open.
	DeletesUnreadableFiles bool
	// IsReplaceable, unless nil, is asked after a read error. If it returns true for the
	// directory's identity, which is nil if that is unreadable, Open quarantines the data as if it were corrupt.
	IsReplaceable func(identity []byte) bool
	// CheckMemory, unless nil, precedes each block and record that Open loads into the machine. Its error ends Open.
	CheckMemory func(*state.Machine) error
	// Machine configures the state machine. Open sets its Store.Values.
	Machine state.Config
	Logger  *slog.Logger
	// RunID must differ at every Open, as an incarnation does. 0 draws one at random.
	RunID uint64
	// Now is a monotonic clock.
	Now func() time.Duration

	// SegmentBytes is the size of a log segment. The default is lower on a small file system.
	SegmentBytes int
	// MinReplayBytes is the least growth of the log that causes a checkpoint. It
	// defaults to eight segments.
	MinReplayBytes int64
	// StepBytes is how much of a checkpoint one Maintain call writes and syncs.
	StepBytes int
	// PoolHorizon keeps the free files that the log will fill within that time, at its
	// recent write rate. It defaults to two of Kubernetes' compaction intervals.
	PoolHorizon time.Duration
	// MinScheduledVersions is the size from which a store with a Turn delays its jobs.
	MinScheduledVersions int64
	// MinDiskLogVersions is the size from which a store prefers its DiskLog to an import.
	MinDiskLogVersions int64
	// RestoredLogBytes bounds the applied entries in raft.Restored, with which
	// a restarted leader can serve its followers.
	RestoredLogBytes int
}

func (c Config) applyDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.NewAnchoredOS()
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.CheckMemory == nil {
		c.CheckMemory = func(*state.Machine) error { return nil }
	}
	if c.Now == nil {
		start := time.Now()
		c.Now = func() time.Duration { return time.Since(start) }
	}
	for c.RunID == 0 {
		c.RunID = rand.Uint64()
	}
	if c.SegmentBytes == 0 {
		c.SegmentBytes = chooseSegmentBytes(c.FS, c.Directory)
	}
	c.SegmentBytes = min(c.SegmentBytes, maxSupportedSegmentBytes)
	c.MinReplayBytes = cmp.Or(c.MinReplayBytes, defaultMinReplaySegments*int64(c.SegmentBytes))
	c.StepBytes = cmp.Or(c.StepBytes, defaultStepBytes)
	c.PoolHorizon = cmp.Or(c.PoolHorizon, defaultPoolHorizon)
	c.MinScheduledVersions = cmp.Or(c.MinScheduledVersions, defaultMinScheduledVersions)
	c.MinDiskLogVersions = cmp.Or(c.MinDiskLogVersions, defaultMinDiskLogVersions)
	c.RestoredLogBytes = cmp.Or(c.RestoredLogBytes, DefaultRestoredLogBytes)
	return c
}
