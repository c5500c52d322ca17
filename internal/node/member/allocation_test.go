//go:build !race

// The race detector makes sync.Pool drop buffers at random.

package member

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"runtime/debug"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

func TestReplicationAllocatesNoCopyOfAnEntry(t *testing.T) {
	const valueBytes, writeCount = 256 << 10, 60
	members := startConfiguredMembers(t, func(config *Config) { config.MaxLogBytes, config.SegmentBytes = 16<<20, 64<<20 }, vfs.OS{}, vfs.OS{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// A collection empties the pool, and each processor keeps buffers of its own.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	value := make([]byte, valueBytes)
	rand.Read(value)
	command := state.NewPutCommand(&pb.PutRequest{Key: []byte("key"), Value: value})
	var allocatedBytes [2]uint64
	for round := range allocatedBytes {
		for i := range writeCount {
			_, err := members[i%len(members)].Propose(ctx, command)
			for errors.Is(err, apierror.ErrRedirect) && wait.Sleep(ctx, replica.TickInterval) == nil {
				_, err = members[i%len(members)].Propose(ctx, command)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		allocatedBytes[round] = stats.TotalAlloc
	}
	if bytesPerWrite := (allocatedBytes[1] - allocatedBytes[0]) / writeCount; bytesPerWrite >= valueBytes {
		t.Errorf("both members together allocated %d bytes for each write, expected less than valueBytes=%d", bytesPerWrite, valueBytes)
	}
}
