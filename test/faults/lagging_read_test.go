package faults

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

func getRevision(response interface{ GetHeader() *pb.ResponseHeader }, err error) (int64, error) {
	return response.GetHeader().GetRevision(), err
}

// listReads returns each kind of read, as a function that returns the revision that it saw.
func listReads(ctx context.Context, conn *grpc.ClientConn) map[string]func() (int64, error) {
	kv, leases, maintenance := pb.NewKVClient(conn), pb.NewLeaseClient(conn), pb.NewMaintenanceClient(conn)
	get := &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte{0}}
	return map[string]func() (int64, error){
		"Range": func() (int64, error) { return getRevision(kv.Range(ctx, get)) },
		"serializable Range": func() (int64, error) {
			return getRevision(kv.Range(ctx, &pb.RangeRequest{Key: get.Key, Serializable: true}))
		},
		"read-only Txn": func() (int64, error) {
			return getRevision(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}}))
		},
		"RangeStream": func() (revision int64, err error) {
			stream, err := kv.RangeStream(ctx, get)
			for err == nil && revision == 0 {
				var chunk *pb.RangeStreamResponse
				chunk, err = stream.Recv()
				revision = chunk.GetRangeResponse().GetHeader().GetRevision()
			}
			return revision, err
		},
		"Snapshot": func() (int64, error) {
			stream, err := maintenance.Snapshot(ctx, &pb.SnapshotRequest{})
			if err != nil {
				return 0, err
			}
			return getRevision(stream.Recv())
		},
		"LeaseLeases":     func() (int64, error) { return getRevision(leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})) },
		"LeaseTimeToLive": func() (int64, error) { return getRevision(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{})) },
		"Alarm":           func() (int64, error) { return getRevision(maintenance.Alarm(ctx, &pb.AlarmRequest{})) },
		"RoleList": func() (int64, error) {
			return getRevision(pb.NewAuthClient(conn).RoleList(ctx, &pb.AuthRoleListRequest{}))
		},
	}
}

func TestEveryReadOfALaggingMemberSeesAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--election-timeout=1000"}})
	leader := cluster.WaitForLeader()
	lagging, writer, ctx := cluster.ListOthers(leader)[0], cluster.NewClient(leader), harness.NewContext(t)
	cluster.DelayTrafficTo(lagging, 100*time.Millisecond)
	for name, read := range listReads(ctx, cluster.NewClient(lagging).ActiveConnection()) {
		written, err := writer.Put(ctx, "key", name)
		harness.RequireNoError(t, err)
		// The member may reject a read.
		harness.WaitUntil(t, name+" is answered", func() bool {
			revision, err := read()
			if err == nil && revision < written.Header.Revision {
				t.Errorf("%s saw revision %d after revision %d was acknowledged", name, revision, written.Header.Revision)
			}
			return err == nil
		})
	}
}
