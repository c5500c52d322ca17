package server

import (
	"crypto/rand"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
)

// restartWithUnloadedValues returns a revision at which each of keys has a compressible value of largeValueBytes.
// A restart loads no superseded value.
func (m *testMember) restartWithUnloadedValues(keys ...string) (revision int64) {
	t := m.t
	client, value, garbage := newClient(m), strings.Repeat("v", largeValueBytes), make([]byte, 1<<20)
	putValue := func(key, value string) int64 {
		return require.Value(client.Put(newContext(t), key, value)).Header.Revision
	}
	require.Value(rand.Read(garbage))
	for range 12 {
		putValue("garbage", string(garbage))
	}
	for _, key := range keys {
		revision = putValue(key, value)
	}
	for _, key := range keys {
		putValue(key, "")
	}
	checkpointCount := m.getCounter("steadykv_checkpoints_total")
	require.Value(client.Compact(newContext(t), revision))
	waitUntil(t, "a checkpoint is written", func() bool { return m.getCounter("steadykv_checkpoints_total") > checkpointCount })
	assertError(t, "the stop", m.stop(), nil)
	startMembers([]*testMember{m})
	return revision
}

func TestReadAfterARestartReservesTheUncompressedValue(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	revision, value := m.restartWithUnloadedValues("range", "txn", "read"), strings.Repeat("v", largeValueBytes)
	get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("txn"), Revision: revision}}
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName: &pb.RangeRequest{Key: []byte("range"), Revision: revision},
		pb.KV_Txn_FullMethodName:   &pb.TxnRequest{Success: []*pb.RequestOp{{Request: get}}},
	} {
		unread := m.sendUnreadCalls(method, request, 1)
		waitUntil(t, "the value and its encoding are reserved", func() bool { return m.getCounter(responseBytesGauge) >= 2*largeValueBytes })
		unread.Close()
		m.waitForNoResponseBytes()
	}
	if response := require.Value(newClient(m).Get(newContext(t), "read", clientv3.WithRev(revision))); string(response.Kvs[0].Value) != value {
		t.Errorf("the repeated read returned a wrong value of %d bytes", len(response.Kvs[0].Value))
	}
}

func TestForwardedReadAfterARestartReservesTheUncompressedValue(t *testing.T) {
	members := startCluster(t, 3, smallBufferFlag)
	leader, followers := findLeader(members)
	m := followers[0]
	revision := m.restartWithUnloadedValues("key")
	hangDiskUntilForwarding(m, newClient(leader))
	defer m.sendUnreadCalls(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("key"), Revision: revision}, 1).Close()
	var reservedBytes float64
	waitUntil(t, "the response is counted", func() bool {
		reservedBytes = m.getCounter(responseBytesGauge)
		return reservedBytes >= largeValueBytes
	})
	if reservedBytes < 2*largeValueBytes {
		t.Errorf("the forwarded Range reserved %.0f bytes, expected at least %d for the value and its encoding", reservedBytes, 2*largeValueBytes)
	}
}
