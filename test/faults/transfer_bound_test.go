package faults

import (
	"crypto/rand"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// The head of the queue stays ahead of the transfer's cursor, and the keys behind the cursor are deleted.
func TestTransferOfQueueFasterThanLinkUsesBoundedDisk(t *testing.T) {
	const (
		valueBytes, queueLength = 512 << 10, 40
		keysPerCompaction       = 16
		transferBytes           = 96 << 20
		maxDiskBytes            = 3 * queueLength * valueBytes
	)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=4194304", "--segment-bytes=2097152"}})
	receiver, sources := cluster.Members[0], cluster.Members[1:]
	slowLink := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 12 << 20, Peers: []uint64{cluster.GetMemberID(receiver)}}}
	harness.RequireNoError(t, receiver.Erase())
	cluster.WaitForLeader()
	client, value, keyCount := cluster.NewClient(sources...), make([]byte, valueBytes), 0
	formatKey := func(number int) string { return fmt.Sprintf("queue/%09d", number) }
	advanceQueue := func() {
		rand.Read(value)
		keyCount++
		response, err := client.Txn(harness.NewContext(t)).
			Then(clientv3.OpPut(formatKey(keyCount), string(value)), clientv3.OpDelete(formatKey(keyCount-queueLength))).Commit()
		harness.RequireNoError(t, err)
		if keyCount%keysPerCompaction == 0 {
			_, err := client.Compact(harness.NewContext(t), response.Header.Revision)
			harness.RequireNoError(t, err)
		}
	}
	for range queueLength {
		advanceQueue()
	}
	for _, source := range sources {
		cluster.SetFault(source, slowLink)
	}
	startWithoutWaiting(t, receiver)
	// On a machine that writes more slowly than the link delivers, the import ends early.
	var peakBytes int64
	for getTransferredBytes(cluster.ReadStatus(receiver)) < transferBytes && cluster.CountInLog(receiver, importLogText) == 0 {
		for range keysPerCompaction {
			advanceQueue()
		}
		peakBytes = max(peakBytes, harness.CountDataBytes(receiver))
	}
	t.Logf("peak of %d bytes after %d keys: %s", peakBytes, keyCount, cluster.ReadStatus(receiver).CatchUp)
	if peakBytes > maxDiskBytes {
		t.Fatalf("the receiver used %d bytes, expected at most %d", peakBytes, maxDiskBytes)
	}
	cluster.WaitForMembers(receiver)
	response, err := cluster.NewClient(receiver).Get(harness.NewContext(t), "queue/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	harness.RequireNoError(t, err)
	if response.Count != queueLength || string(response.Kvs[queueLength-1].Key) != formatKey(keyCount) {
		t.Fatalf("the receiver has keys %v, expected the last %d up to %q", response.Kvs, queueLength, formatKey(keyCount))
	}
}
