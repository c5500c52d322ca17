package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
)

// maxSearchedBlockBytes bounds the cost of testing an offset for the start of a block.
// In release 0.2.0, a block of versions has 1 MiB and one more entry. In later ones it can have two keys of 1.5 MiB.
const maxSearchedBlockBytes = 4 << 20

var errIncompleteState = errors.New("their results depend on the missing part of the checkpoint")

// loadCorruptedCheckpoint loads what the intact blocks of the checkpoint hold.
func (r *directoryReader) loadCorruptedCheckpoint(opened *ReadOnly) (replayPlan, error) {
	start, err := wal.FindStart(r.logConfig)
	if err != nil {
		return replayPlan{}, err
	}
	// The machine gets its position from the last block before the manifest.
	if _, err := r.loadIntactCheckpoint(opened); errors.Is(err, ErrCorrupt) && opened.Machine.Applied().Index > 0 {
		return replayPlan{start: start, startsEarly: true}, nil
	}
	data, err := vfs.ReadFile(r.directory.fileSystem, r.directory.getPath(checkpointName))
	if err != nil {
		return replayPlan{}, err
	}
	opened.resetMachine()
	opened.Losses = salvageCheckpoint(data, opened.Machine)
	return replayPlan{start: start, stopCause: errIncompleteState, stopIndex: opened.Machine.Applied().Index}, nil
}

// salvageCheckpoint fills an empty machine with the metadata and the current keys in data.
func salvageCheckpoint(data []byte, machine *state.Machine) (losses []string) {
	metadata, keys := machine.NewCheckpointLoader(), machine.Store().NewCheckpointSalvager()
	isPrefixIntact := true
	for seed := baseFormatVersion; len(data) > blockHeaderBytes; {
		payload, checksum := splitBlock(data)
		if payload == nil || wal.Checksum(seed, payload) != checksum {
			isPrefixIntact = false
			keys.SkipChunks()
			data, seed = findIntactBlock(data)
			continue
		}
		if isPrefixIntact && metadata.GetCapture() == nil {
			_, err := metadata.LoadChunk(payload)
			isPrefixIntact = err == nil
		}
		keys.LoadChunk(payload)
		data, seed = data[blockHeaderBytes+len(payload):], checksum
	}
	var revision int64
	if capture := metadata.GetCapture(); capture != nil {
		machine.Install(capture)
		revision = capture.Revision
	} else {
		losses = append(losses, "all leases, users and roles, so auth is disabled")
	}
	for _, gap := range keys.Finish(revision) {
		losses = append(losses, describeKeyGap(gap))
	}
	return append(losses, fmt.Sprintf("the history below revision %d", machine.Store().CompactRevision()))
}

func describeKeyGap(gap mvcc.KeyGap) string {
	description := "all keys"
	if gap.After != nil {
		description += fmt.Sprintf(" after %q", gap.After)
	}
	if gap.Before != nil {
		description += fmt.Sprintf(" before %q", gap.Before)
	}
	return description
}

// splitBlock returns the unverified block at the start of data. payload is nil if its length is impossible.
func splitBlock(data []byte) (payload []byte, checksum uint32) {
	if len(data) <= blockHeaderBytes {
		return nil, 0
	}
	length, checksum := int(binary.LittleEndian.Uint32(data)), binary.LittleEndian.Uint32(data[4:])
	if length == 0 || length > len(data)-blockHeaderBytes {
		return nil, checksum
	}
	return data[blockHeaderBytes:][:length], checksum
}

// findIntactBlock returns data from the first block on that matches its checksum
// when that is seeded with the one in the preceding block's header.
func findIntactBlock(data []byte) (rest []byte, seed uint32) {
	for ; len(data) > 0; data = data[1:] {
		if previous, seed := splitBlock(data); previous != nil && len(previous) <= maxSearchedBlockBytes {
			rest = data[blockHeaderBytes+len(previous):]
			if payload, checksum := splitBlock(rest); payload != nil && len(payload) <= maxSearchedBlockBytes && wal.Checksum(seed, payload) == checksum {
				return rest, seed
			}
		}
	}
	return nil, 0
}
