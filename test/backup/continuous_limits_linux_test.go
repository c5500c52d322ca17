package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

func (l *location) runLimitCommand(cluster *harness.Cluster, arguments ...string) string {
	command := l.newCommand("")
	command.Args = slices.Concat(command.Args[:1], []string{"limit"}, arguments, listClientFlags(cluster))
	return harness.RunCommand(l.t, command)
}

// saveCurrentState runs a writer until it has saved the current state of source.
func (l *location) saveCurrentState(source *harness.Cluster) {
	l.startWriter(source).waitForOutput("wrote and verified a full backup")
}

func TestRestoreKeysGivesEachKeyItsOwnRevision(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	const keyCount = 30
	var savedRevision, lastRevision int64
	for index := range keyCount {
		savedRevision = putKey(t, client, fmt.Sprint("/pods/saved", index))
	}
	backups.saveCurrentState(source)
	_, err := client.Delete(ctx, "/pods/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	for index := range keyCount {
		lastRevision = putKey(t, client, fmt.Sprint("/pods/added", index))
	}
	backups.run("restore-keys", append(listClientFlags(source), "--prefix=/pods/", fmt.Sprint("--at-revision=", savedRevision))...)
	restoredCount, revisionCount := len(readKeys(t, client, 0).Kvs), putKey(t, client, "next")-lastRevision-1
	if restoredCount != keyCount || revisionCount != 2*keyCount {
		t.Errorf("the cluster has %d keys after %d revisions, expected %d after %d", restoredCount, revisionCount, keyCount, 2*keyCount)
	}
}

func TestRestoreKeysFinishesUnderEachLimit(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	const keyCount, valueBytes = 20, 10_000
	putValues := func(name string, byteCount int) (revision int64) {
		for index := range keyCount {
			response, err := client.Put(ctx, fmt.Sprint("/shop/", name, index), harness.NewRandomValue(byteCount))
			harness.RequireNoError(t, err)
			revision = response.Header.Revision
		}
		return revision
	}
	// The backup has the keys that must grow before those that must shrink.
	putValues("deleted", valueBytes)
	revision := putValues("enlarged", 1)
	expected := readKeys(t, client, 0).Kvs
	backups.saveCurrentState(source)
	flags := append(listClientFlags(source), "--prefix=/shop/", fmt.Sprint("--at-revision=", revision))
	for _, limitFlag := range []string{"--max-keys=40", "--max-bytes=210000", "--writes-per-second=15", "--write-bytes-per-second=100000", "--reads-per-second=1"} {
		_, err := client.Delete(ctx, "/shop/deleted", clientv3.WithPrefix())
		harness.RequireNoError(t, err)
		putValues("added", 1)
		putValues("enlarged", valueBytes)
		backups.runLimitCommand(source, "set", "--prefix=/shop/", limitFlag)
		backups.run("restore-keys", flags...)
		backups.runLimitCommand(source, "remove", "--prefix=/shop/")
		if actual := readKeys(t, client, 0).Kvs; len(actual) != len(expected) || string(actual[0].Value) != string(expected[0].Value) || len(actual[len(actual)-1].Value) != 1 {
			t.Fatalf("under %s, the cluster has %d keys, expected the %d of the backup with their values", limitFlag, len(actual), len(expected))
		}
	}
	_, err := client.Delete(ctx, "/shop/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	backups.runLimitCommand(source, "set", "--prefix=/shop/", "--max-keys=30")
	backups.requireFailure("10 keys do not fit", "restore-keys", flags...)
	backups.runLimitCommand(source, "set", "--prefix=/shop/", "--max-keys=40", "--writes-per-second=0")
	backups.requireFailure("writes-per-second=0", "restore-keys", flags...)
}

func TestRestoreKeysRestoresLargestAcceptedValue(t *testing.T) {
	t.Parallel()
	const maxRequestBytes = 3 << 20
	source, backups := harness.StartCluster(t, harness.Options{Arguments: []string{fmt.Sprint("--max-request-bytes=", maxRequestBytes)}}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	put := &pb.PutRequest{Key: []byte("/shop/large"), Value: []byte(harness.NewRandomValue(maxRequestBytes))}
	put.Value = put.Value[proto.Size(put)-maxRequestBytes:]
	response, err := pb.NewKVClient(client.ActiveConnection()).Put(ctx, put, grpc.MaxCallSendMsgSize(2*maxRequestBytes))
	harness.RequireNoError(t, err)
	backups.saveCurrentState(source)
	putKey(t, client, "/shop/large")
	backups.run("restore-keys", append(listClientFlags(source), "--prefix=/shop/", fmt.Sprint("--at-revision=", response.Header.Revision))...)
	if actual := readKeys(t, client, 0).Kvs[0].Value; string(actual) != string(put.Value) {
		t.Errorf("the value has %d bytes, expected the %d of the backup", len(actual), len(put.Value))
	}
}

func TestCompactionThatEndsNoSpaceLeavesNoGap(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{Arguments: []string{"--quota-backend-bytes=5000000"}}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	writer := backups.startWriter(source)
	revision := putKey(t, client, "/config")
	harness.WaitUntil(t, "the cluster raises NOSPACE", func() bool {
		response, err := client.Put(ctx, fmt.Sprint("/large/", revision), harness.NewRandomValue(500_000))
		if err == nil {
			revision = response.Header.Revision
		}
		return err != nil && strings.Contains(err.Error(), "space exceeded")
	})
	backups.waitForRevision(revision)
	// The pause stands for the time between two increments.
	harness.RequireNoError(t, writer.command.Process.Signal(unix.SIGSTOP))
	revision = putKey(t, client, "/config")
	deleted, err := client.Delete(ctx, "/large/", clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	_, err = client.Compact(ctx, deleted.Header.Revision)
	harness.RequireNoError(t, err)
	_, err = client.AlarmDisarm(ctx, &clientv3.AlarmMember{})
	harness.RequireNoError(t, err)
	// Each of these puts exceeds the bytes after which the member checks its quota.
	for range 3 {
		_, err = client.Put(ctx, "/later", harness.NewRandomValue(1_000_000))
		harness.RequireNoError(t, err)
	}
	lastRevision := putKey(t, client, "/config")
	harness.RequireNoError(t, writer.command.Process.Signal(unix.SIGCONT))
	if timelines := backups.waitForRevision(lastRevision); len(timelines) != 1 {
		t.Fatalf("timelines are %+v, expected one", timelines)
	}
	backups.extract(fmt.Sprint("--at-revision=", revision))
}
