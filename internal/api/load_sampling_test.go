package api

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestRejectedCallsCountForThePrefixOfTheirFlood(t *testing.T) {
	const rejectedCount = 100
	for name, sampleFlood := range map[string]func(*callAdmission){
		"rejected by the member": func(flood *callAdmission) {
			socket, _ := net.Pipe()
			flood.call.connection = new(connection)
			flood.call.connection.Connection.Connection = &frontend.Connection{Conn: socket}
			flood.recordQueuedCall()
			flood.call.sampleRejections(rpctypes.ErrGRPCRequestTooManyRequests, rejectedCount)
		},
		"rejected by a proxy": func(flood *callAdmission) {
			flood.call.ctx = grpcserver.WithMetadata(flood.call.ctx, grpcserver.NewMetadata(requestid.RejectedCountKey, "100"))
			flood.sampleCall(nil)
		},
	} {
		s, _ := newLimitingServer()
		newPut := func(key string) *callAdmission {
			put := &callAdmission{call: &call{server: s, method: s.methodsByName[pb.KV_Put_FullMethodName], ctx: context.Background()}}
			put.fairCall.Class, put.record.arrivalTime = fairness.Class{Key: []byte(key), Cost: fairness.CallCost}, time.Now()
			return put
		}
		for range rejectedCount / 2 {
			newPut("/registry/key").sampleCall(nil)
		}
		sampleFlood(newPut("/flood/key"))
		rows := s.sampler.BuildReport(time.Now().Add(time.Second), load.Query{By: load.ByPrefix, Depth: 1}).Rows
		if len(rows) != 2 || rows[0].Name != "/flood/" || rows[0].ShedCalls == 0 {
			t.Errorf("%s: the rows are %+v, expected /flood/ with shed calls, and then /registry/", name, rows)
		}
	}
}
