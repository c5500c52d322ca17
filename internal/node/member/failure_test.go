package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

const testTimeout = time.Minute

// checkpointFailingFS fails the syncs of checkpoints once isFailing is set. The log's syncs succeed.
type checkpointFailingFS struct {
	vfs.OS
	isFailing atomic.Bool
}

type syncFailingFile struct{ vfs.File }

func (syncFailingFile) Sync() error { return syscall.EIO }

func (f *checkpointFailingFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := f.OS.Open(path, flags)
	if err == nil && f.isFailing.Load() && filepath.Base(path) == "checkpoint"+vfs.TemporarySuffix {
		return syncFailingFile{file}, nil
	}
	return file, err
}

// startMembers starts a cluster with one member on each of fileSystems.
func startMembers(t *testing.T, fileSystems ...vfs.FS) []*Member {
	return startConfiguredMembers(t, func(*Config) {}, fileSystems...)
}

func startConfiguredMembers(t *testing.T, configure func(*Config), fileSystems ...vfs.FS) (members []*Member) {
	var peers []formation.Peer
	for i := range fileSystems {
		port, reservation, err := localcluster.ReservePort()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { reservation.Close() })
		peers = append(peers, formation.Peer{Name: fmt.Sprint("member", i), PeerURLs: []string{fmt.Sprint("http://127.0.0.1:", port)}})
	}
	for i, peer := range peers {
		config := Config{
			Name: peer.Name, FS: fileSystems[i], DataDirectory: t.TempDir(), MarkerDirectory: t.TempDir(), SegmentBytes: 64 << 10,
			ListenPeerURLs: peer.PeerURLs, InitialCluster: peers, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
		}
		configure(&config)
		members = append(members, startMember(t, config))
	}
	return members
}

// startMember starts a member that stops with the test, unless the test has stopped it.
func startMember(t *testing.T, config Config) *Member {
	m, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		select {
		case <-m.stopping:
		default:
			m.Stop()
		}
	})
	return m
}

// Of two voters, each is part of every commit.
func TestFailedMaintenanceSyncEndsAcknowledgements(t *testing.T) {
	disk := &checkpointFailingFS{}
	members := startMembers(t, vfs.OS{}, disk)
	healthy, failing := members[0], members[1]
	putValue := func(ctx context.Context) error {
		value := make([]byte, 8<<10)
		rand.Read(value)
		_, err := healthy.Propose(ctx, state.NewPutCommand(&pb.PutRequest{Key: []byte("key"), Value: value}))
		return err
	}
	if err := wait.Until(t.Context(), testTimeout, "a write commits", func() bool { return putValue(t.Context()) == nil }); err != nil {
		t.Fatal(err)
	}

	disk.isFailing.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for ctx.Err() == nil {
			hasDiskFailed := failing.Err() != nil
			if err := putValue(ctx); err == nil && hasDiskFailed {
				t.Error("a write that began after the failed sync was committed")
				return
			} else if err != nil {
				_ = wait.Sleep(ctx, writeRetryInterval)
			}
		}
	})
	select {
	case <-failing.DiskFailed():
		time.Sleep(3 * time.Second) // The member runs on, and the writer checks each write.
	case <-time.After(testTimeout):
		t.Fatalf("the member reports no failure %v after its checkpoints began to fail", testTimeout)
	}
	if err := failing.Err(); !errors.Is(err, syscall.EIO) {
		t.Errorf("error = %v, expected %v", err, syscall.EIO)
	}
}

func TestImportMismatchSaysThatDataWasOverwritten(t *testing.T) {
	text := newDiskState(new(Config)).addRemedy(storage.ClassifyError(mvcc.ErrImportMismatch)).Error()
	if strings.Contains(text, "unchanged") || !strings.Contains(text, "overwritten") {
		t.Errorf("error = %q, expected it to report overwritten data", text)
	}
}
