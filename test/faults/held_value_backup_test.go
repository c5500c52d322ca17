package faults

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/test/harness"
)

func downloadIncrement(ctx context.Context, client *clientv3.Client, request backup.SegmentRequest) (backup.SegmentHeader, error) {
	source, err := backup.OpenSegmentDownload(ctx, client.ActiveConnection(), request)
	if err != nil {
		return backup.SegmentHeader{}, err
	}
	stream, err := backup.OpenSegmentStream(source)
	if err != nil {
		return backup.SegmentHeader{}, err
	}
	return stream.Header, stream.WriteSegment(io.Discard)
}

// startClusterWithHeldValues compacts the old values, which only the disk of holder then keeps for request.
func startClusterWithHeldValues(t *testing.T) (c *valueCluster, holder *harness.Member, request backup.SegmentRequest) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: listValueClusterFlags()})
	holder = cluster.Members[2]
	var start backup.SegmentHeader
	harness.WaitUntil(t, "the cluster sends an increment", func() bool {
		var err error
		start, err = downloadIncrement(harness.NewContext(t), cluster.NewClient(holder), backup.SegmentRequest{})
		return err == nil
	})
	c, request = fillValueCluster(t, cluster), backup.SegmentRequest{ClusterID: start.ClusterID, Start: start.End, HolderID: 1}
	holder.Kill()
	c.StartMembers(holder)
	harness.WaitUntil(t, "the restarted member sends the increment", func() bool {
		_, err := downloadIncrement(c.ctx, c.NewClient(holder), request)
		return err == nil
	})
	for _, member := range c.Members {
		client := c.NewClient(member)
		_, err := client.Compact(c.ctx, c.putValue(client, "filler", "").revision, clientv3.WithCompactPhysical())
		harness.RequireNoError(t, err)
	}
	// The members free the changes in the background.
	time.Sleep(2 * time.Second)
	return c, holder, request
}

// Bug 2400. A writer begins a new timeline after DataLoss or CodeDiscontinuity, and retries after any other code.
func TestCorruptedHeldValueEndsTheTimeline(t *testing.T) {
	c, holder, request := startClusterWithHeldValues(t)
	// The stream has begun when the member reads the last old value.
	c.flipByte(holder, c.old[2])
	client := c.NewClient(c.Members[0])
	_, err := downloadIncrement(c.ctx, client, request)
	if code := status.Code(err); code != codes.DataLoss && code != backup.CodeDiscontinuity {
		t.Fatalf("the increment ended with %v, expected a rejection", err)
	}
	harness.WaitUntil(t, "the holder has freed the changes", func() bool {
		_, err := downloadIncrement(c.ctx, client, request)
		return status.Code(err) == backup.CodeDiscontinuity
	})
}

func TestHungDiskOfHolderDoesNotStallAnIncrementAtAnotherMember(t *testing.T) {
	c, holder, request := startClusterWithHeldValues(t)
	c.SetFault(holder, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	defer c.SetFault(holder, harness.Fault{})
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	if _, err := downloadIncrement(ctx, c.NewClient(c.Members[0]), request); status.Code(err) == codes.DeadlineExceeded {
		t.Errorf("the increment has neither ended nor been rejected after %v", timeout)
	}
}

// Bug 2401.
func TestShortReadErrorOfHolderEndsNoTimeline(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) {
			c, holder, request := startClusterWithHeldValues(t)
			client, result := c.NewClient(c.Members[0]), make(chan error, 1)
			c.SetFault(holder, harness.Fault{Disk: vfs.DiskFault{ReadErrno: errno}})
			go func() {
				_, err := downloadIncrement(c.ctx, client, request)
				result <- err
			}()
			time.Sleep(500 * time.Millisecond)
			c.SetFault(holder, harness.Fault{})
			harness.RequireNoError(t, <-result)
		})
	}
}

func TestBackupThatDiscoversManyLostValuesLeavesAFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--segment-bytes=1048576", "--max-log-bytes=2000000"}})
	c := &valueCluster{Cluster: cluster, t: t, ctx: harness.NewContext(t)}
	member, client := c.Members[0], c.NewClient()
	versions := make([]storedVersion, 90)
	for index := range versions {
		key := fmt.Sprintf("key%03d", index)
		versions[index] = c.putValue(client, key, harness.NewRandomValue(1000))
		c.putValue(client, key+"-intact", harness.NewRandomValue(300_000))
	}
	for _, version := range versions {
		c.putValue(client, version.key, "new")
	}
	c.writeCheckpoints()
	c.Kill()
	c.StartMembers(member)
	// The corruption must follow the reads of the start.
	time.Sleep(3 * time.Second)
	for _, version := range versions {
		c.flipByte(member, version)
	}
	path := filepath.Join(t.TempDir(), "backup")
	output, err := exec.Command(harness.BuildSteadykv(t), "snapshot", "save", path, "--endpoints", member.ClientURL).CombinedOutput()
	if paths, _ := filepath.Glob(path + "*"); len(paths) == 0 { // The pattern is valid.
		t.Errorf("snapshot save left no file, returned %v and printed %s", err, output)
	}
}
