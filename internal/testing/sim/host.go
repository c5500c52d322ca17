package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// maxHosts bounds the initial members plus the members that a run adds.
	maxHosts = 8
	// maxScriptedHosts bounds the initial members of a scripted run.
	maxScriptedHosts = 48
	// restartInterval is the period at which a supervisor starts a member that is not running.
	restartInterval = 50 * time.Millisecond
	// storageClockRate lets a run reach storage's timers, which are in minutes.
	storageClockRate = 100
)

var errCrashed = errors.New("the process has crashed")

// host is the machine of one member. It outlives the member's processes.
type host struct {
	*simulation
	id     uint64
	disk   *vfs.Memory
	marker storage.MarkerValue
	// process is nil while the member is not running.
	process *process
	// isRemoved is set once the member has learned of its removal.
	isRemoved bool
	// The host starts no process, runs no step and completes no disk operation before these times.
	downUntil, pausedUntil, stalledUntil time.Duration

	// crashCountdown, if positive, counts the disk operations until a crash within a step.
	crashCountdown int
	hasCrashed     bool
	failsNextSync  bool
	hasFailedSync  bool
	transient      transientFault
	corruption     corruption
	// backup is an earlier copy of disk, or nil.
	backup *vfs.Memory
	synced syncedState
	// otherMarker is on the machine to which injectVolumeMove moves the disk.
	otherMarker storage.MarkerValue
	// replaced is the member's former machine, or nil.
	replaced *replacedMachine
	// peakBacklogBytes is the most log space that unapplied entries have taken.
	peakBacklogBytes int64
	networkInterface networkInterface
}

// corruption is data loss that a fault has caused and the member has not repaired.
type corruption struct {
	// isLost is set from the loss of acknowledged data until the next promotion is durable.
	isLost bool
	// isUndetected is set until the member has durably recorded that its disk is stale.
	isUndetected bool
	// isCorrupt is set while a changed byte may be in the data, even if nothing has read it.
	isCorrupt bool
	// isColdCopy is set with isLost for a stale disk that lacks nothing.
	isColdCopy bool
	// isMismatched is set from the return of a machine whose replacement was promoted until its disk is stale.
	isMismatched bool
}

func (d corruption) isPresent() bool { return d.isLost || d.isCorrupt }

func (s *simulation) addHost() *host {
	h := &host{simulation: s, id: uint64(len(s.hosts) + 1)}
	h.installDisk(vfs.NewMemory())
	s.hosts = append(s.hosts, h)
	return h
}

func (s *simulation) getHost(id uint64) *host { return s.hosts[id-1] }

func (h *host) describeMember() raft.Member {
	return raft.Member{ID: h.id, PeerURLs: []string{fmt.Sprintf("http://peer%d", h.id)}}
}

func (s *simulation) foundCluster() {
	var members []raft.Member
	for index := range s.parameters.initialMemberCount + s.parameters.learnerCount {
		member := s.addHost().describeMember()
		member.Generation, member.IsLearner = s.random.Uint64()|1, index >= s.parameters.initialMemberCount
		members = append(members, member)
	}
	configuration := raft.NewConfiguration(members)
	configuration.Version = version.MinCluster
	if limit := s.parameters.initialCopyLimit; limit != nil {
		configuration.Version, configuration.CopyLimit = version.MaxCluster, *limit
	}
	s.oracle.initialize(s, configuration)
	for _, h := range s.hosts {
		if err := h.startProcess(configuration); err != nil {
			s.fail("recovery", "founder %d cannot start: %v", h.id, err)
		}
		h.supervise()
	}
}

func (h *host) installDisk(disk *vfs.Memory) {
	h.disk = disk
	disk.SetReadHook(h.drawTransientError)
	disk.SetHook(func(operation vfs.Operation, path string) error {
		return cmp.Or(h.interceptOperation(operation, path), h.drawTransientError(operation, path))
	})
}

// interceptOperation fails every operation from a crash on, so that the rest of the step has no effect.
func (h *host) interceptOperation(operation vfs.Operation, _ string) error {
	if h.crashCountdown > 0 {
		h.crashCountdown--
		h.hasCrashed = h.crashCountdown == 0
	}
	switch {
	case h.hasCrashed:
		return errCrashed
	case h.failsNextSync && (operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory):
		h.failsNextSync, h.hasFailedSync = false, true
		return syscall.EIO
	}
	return nil
}

// hostMarker is a storage.Marker whose update is a crash point.
type hostMarker struct{ *host }

func (m hostMarker) Load() storage.MarkerValue { return m.marker }
func (m hostMarker) Close() error              { return nil }

func (m hostMarker) Store(value storage.MarkerValue) {
	if m.interceptOperation(vfs.OperationWrite, "") == nil && (m.options.defect != defectKeepMarkerBesideToken || value.End.RunID != 0) {
		m.marker = value
	}
}

// supervise starts a process whenever the host should have one.
func (h *host) supervise() {
	h.repeat(restartInterval, func() bool {
		if h.process != nil || h.now < max(h.downUntil, h.pausedUntil, h.stalledUntil) {
			return true
		}
		err := h.startProcess(nil)
		switch {
		case h.hasCrashed:
			h.count("crash during recovery")
			h.finishCrash()
		case err != nil && !vfs.IsTransient(err) && !h.hasFailedSync && !errors.Is(err, errNotAdded):
			h.fail("recovery", "member %d cannot start: %v", h.id, err)
		}
		h.hasFailedSync = false
		return !h.isRemoved
	})
}

func (h *host) openStorage() (*storage.Storage, error) {
	config := h.parameters.storage
	config.FS, config.RunID, config.Logger = h.disk, h.random.Uint64()|1, h.logger.With("member", h.id)
	config.Now = func() time.Duration { return h.now * storageClockRate }
	config.OpenMarker = func([]byte) (storage.Marker, error) { return hostMarker{h}, nil }
	if h.options.defect == defectSkipSync {
		config.FS = unsyncedFS{h.disk}
	}
	return storage.Open(config)
}

var errNotAdded = errors.New("no reachable member lists this member")

// establishIdentity stands in for package formation, and then writes what
// package member does. The identity is a nonce and the initial configuration.
// initial members is nil unless this process forms the cluster.
func (h *host) establishIdentity(store *storage.Storage, restored *raft.Restored, initialMembers *raft.Configuration) (*raft.Configuration, error) {
	if identity := store.ReadIdentity(); identity != nil {
		return raft.DecodeConfiguration(identity[nonceBytes:])
	}
	configuration, nonce := initialMembers, h.random.Uint64()|1
	if initialMembers == nil {
		configuration, restored.DiskStatus = h.discoverConfiguration(), raft.DiskStale
	} else {
		nonce, restored.DiskStatus = initialMembers.FindMember(h.id).Generation, raft.DiskVerified
	}
	if configuration.FindMember(h.id) == nil {
		return nil, errNotAdded
	}
	if err := store.WriteInitialStatus(restored); err != nil {
		return nil, err
	}
	return configuration, store.WriteIdentity(raft.AppendConfiguration(binary.LittleEndian.AppendUint64(nil, nonce), configuration))
}

const nonceBytes = 8

func readNonce(store *storage.Storage) uint64 {
	return binary.LittleEndian.Uint64(store.ReadIdentity())
}

// discoverConfiguration returns the configuration of the reachable member with the longest log, or nil.
func (h *host) discoverConfiguration() *raft.Configuration {
	var newest raft.Status
	for _, peer := range h.hosts {
		if peer.process != nil && h.canExchange(peer) && peer.process.status.LastIndex >= newest.LastIndex {
			newest = peer.process.status
		}
	}
	return newest.Configuration
}

// killProcess ends the process, if any, as SIGKILL does.
func (h *host) killProcess() {
	h.disk.CrashProcess()
	if p := h.process; p != nil {
		h.process, p.killedAt = nil, h.now
		p.closeTransfer()
		p.storage.CloseWithoutFlush()
		h.breakLinks()
	}
}

// losePower kills the process, drops a random part of the unsynced writes and clears the marker.
func (h *host) losePower() {
	h.killProcess()
	h.disk.LosePower(h.random)
	h.marker = storage.MarkerValue{}
}

// finishCrash completes a crash that began within a step.
func (h *host) finishCrash() {
	h.logger.Info("crashed at a disk operation", "member", h.id)
	h.killProcess()
	if h.drawBool(0.5) {
		h.losePower()
	}
	h.hasCrashed = false
}
