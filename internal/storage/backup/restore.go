package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// maxBumpedRevision leaves a quarter of the revisions that a JSON client reads exactly to writes and jumps.
	maxBumpedRevision = 3 << 51
	// usualBump is what etcd's documentation recommends. It is the largest bump that may put the revision ahead of the clock, by 17 minutes.
	usualBump = 1_000_000_000
	// maxBumpedLead is 36 minutes, which allows two usual bumps in a row.
	maxBumpedLead = 1 << 31
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Source Source
	// Directory must have no state. The restore creates its subdirectory member.
	Directory string
	// BumpRevision is added to the revision, and all earlier history is marked
	// as compacted, so that clients cannot resume from a lost revision.
	BumpRevision uint64
	// Jump follows at the new cluster's first entry. Only the clock exceeds the jumps that followed the backup.
	Jump state.PendingJump
	// Peers is the intended cluster, of which this member is Name. The flags of
	// the member's first start decide the membership, but if Peers has several
	// members, it rejects to form a cluster alone.
	Peers              []formation.Peer
	Name, ClusterToken string

	// forced is set only by ApplyForceFlag.
	forced formation.ForcedState
}

// Restore creates a data directory from which a member of a new cluster starts.
// After an error, nothing that it created remains.
func Restore(ctx context.Context, options RestoreOptions) (summary Summary, err error) {
	missingDirectories := listMissingDirectories(filepath.Join(options.Directory, storage.MemberDirectoryName))
	creation, err := beginCreation(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	// The lock is held until the end. Without it, the files may be another process's.
	defer creation.Close()
	if summary, err = fillDirectory(ctx, options, creation); err != nil {
		err = errors.Join(err, creation.RemoveFiles())
		for _, path := range missingDirectories {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return summary, err
}

// beginCreation precedes the verification of the file, so that the server rejects a restore that is killed then.
func beginCreation(directory string) (*storage.Creation, error) {
	if err := (vfs.OS{}).MakeDirectory(filepath.Dir(filepath.Clean(directory))); err != nil {
		return nil, err
	}
	if err := storage.MakeIncompleteDirectory(directory); err != nil {
		return nil, err
	}
	return storage.BeginCreation(storage.Config{Directory: directory})
}

func fillDirectory(ctx context.Context, options RestoreOptions, creation *storage.Creation) (summary Summary, err error) {
	opened, err := openVerified(ctx, options.Source)
	if err != nil {
		return Summary{}, err
	}
	defer opened.file.Close()
	// Members form a cluster only if their origins are equal.
	originInput := binary.LittleEndian.AppendUint64(opened.digest, options.BumpRevision)
	if options.BumpRevision > 0 {
		// Releases before 0.4.0 restore another state, because they do not bump the auth revision.
		originInput = append(originInput, "auth"...)
	}
	if options.Jump != state.JumpNone {
		// Release 0.5.0 restores another state, because it adds constants.
		originInput = append(append(originInput, byte(options.Jump)), "clock"...)
	}
	origin := state.MakeOrigin(xxhash.Sum64(originInput), options.Jump)
	var encodedIdentity []byte
	if len(options.Peers) > 1 {
		// The nonce stays 0, so that copies of the directory each draw their own.
		identity, err := formation.NewIdentity(options.Name, options.ClusterToken, options.Peers, 0, origin)
		if err != nil {
			return Summary{}, err
		}
		encodedIdentity = formation.AppendIdentity(nil, identity)
	}
	err = creation.Finish(encodedIdentity, func(machine *state.Machine, writeValue mvcc.ValueWriter) (err error) {
		if summary, err = fillMachine(ctx, opened, machine, writeValue, options, origin); err != nil {
			return err
		}
		return creation.WriteLineage(formation.AppendLineage(nil, formation.Lineage{Source: summary.configuration, Forced: options.forced}))
	})
	return summary, err
}

func fillMachine(ctx context.Context, opened *verifiedFile, machine *state.Machine, writeValue mvcc.ValueWriter, options RestoreOptions, origin uint64) (Summary, error) {
	builder := machine.Store().NewBuilder(writeValue)
	defer builder.Close()
	capture, summary, err := opened.read(ctx, "restoring", builder.Add)
	if err != nil {
		return Summary{}, err
	}
	bump, jump, err := planRevision(options, capture)
	if err != nil {
		return Summary{}, err
	}
	summary.Revision += bump
	if bump > 0 || jump == state.JumpCompactingHistory {
		summary.CompactRevision = summary.Revision
	}
	if err := builder.Finish(summary.Revision, summary.CompactRevision); err != nil {
		return Summary{}, fmt.Errorf("read %q: %w", opened.Path, err)
	}
	summary.KeyCount = int(machine.Store().Stats().Keys)

	// Grant indexes, alarms and deduplication refer to the old cluster's log and members.
	leases := &lease.Table{}
	for _, granted := range capture.Leases.List() {
		leases.Add(lease.Lease{ID: granted.ID, TTL: granted.TTL})
	}
	// No log holds entry 1, so a member that is added later must copy the state.
	machine.Install(&state.Capture{
		Position: raft.Position{Index: 1, Term: 1},
		Metadata: state.Metadata{
			Leases: leases, Auth: capture.Auth.WithBumpedRevision(uint64(bump)), Origin: origin,
			PendingJump: jump, RevisionGaps: capture.RevisionGaps.ListAbove(summary.CompactRevision),
			Limits: capture.Limits, LeaseOwners: capture.LeaseOwners,
		},
	})
	return summary, nil
}

// planRevision returns what the restore of capture adds to the revision, and the state.Metadata.PendingJump that remains.
func planRevision(options RestoreOptions, capture *state.Capture) (bump int64, pending state.PendingJump, err error) {
	maxBump := max(maxBumpedRevision-capture.Revision, 0)
	clockRevision := time.Now().UnixMicro() - raft.RevisionClockEpoch //nolint:forbidigo // No monotonic clock spans restores.
	switch maxClockBump := computeMaxBump(capture.Revision - clockRevision); {
	case options.BumpRevision > uint64(maxBump):
		return 0, 0, fmt.Errorf("--bump-revision is %d, expected at most %d, because JSON clients cannot read revisions from 2^53 on", options.BumpRevision, maxBump)
	case options.BumpRevision > uint64(maxClockBump):
		return 0, 0, fmt.Errorf("--bump-revision is %d, expected at most %d, because a later restore could fall below a revision that is ahead of the clock; "+
			"omit the flag on every member, and the revision jumps past the backup and the clock, which is now %d; "+
			"if etcd or an earlier release has served revisions beyond that jump, restart all clients afterwards", options.BumpRevision, maxClockBump, clockRevision)
	case options.BumpRevision > 0:
		return int64(options.BumpRevision), options.Jump, nil
	case options.Jump == state.JumpKeepingHistory && capture.CompactRevision == capture.Revision:
		// openBackupView raises the revision of a backup without history by one, so a client can have seen a write at it.
		return 0, state.JumpCompactingHistory, nil
	}
	return 0, options.Jump, nil
}

// computeMaxBump returns the largest bump of a revision that is ahead of the clock by lead, which may be negative.
// The jump rounds the lead up to a power of two, so a bump across one would double it.
func computeMaxBump(lead int64) int64 {
	maxLead := max(maxBumpedLead, int64(1)<<bits.Len64(uint64(max(lead, 0))))
	return max(-lead, min(usualBump, maxLead-1-lead))
}

// listMissingDirectories returns those of directory and its ancestors that do not exist, innermost first.
func listMissingDirectories(directory string) (paths []string) {
	for path := filepath.Clean(directory); ; path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return paths
		}
		paths = append(paths, path)
	}
}
