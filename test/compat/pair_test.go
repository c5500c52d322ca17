// Package compat tests that steadykv behaves as etcd does, on real processes.
package compat

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// serverPair sends each request to etcd and to steadykv and requires equal results.
type serverPair struct {
	t       *testing.T
	release harness.EtcdRelease
	etcd    *grpc.ClientConn
	// members are the steadykv members, which receive the requests in turn.
	members      []*grpc.ClientConn
	requestCount int
}

// runForEachRelease runs test in parallel for each release of etcd that steadykv is compared with.
func runForEachRelease(t *testing.T, test func(*testing.T, harness.EtcdRelease)) {
	t.Parallel()
	for _, release := range []harness.EtcdRelease{harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		if usesProxy(t) && release != harness.Etcd37 {
			continue
		}
		t.Run("etcd="+string(release), func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func startServerPair(t *testing.T, release harness.EtcdRelease) *serverPair {
	return connectServerPair(t, release, harness.StartEtcd(t, release), harness.StartCluster(t, harness.Options{MemberCount: 3}))
}

func connectServerPair(t *testing.T, release harness.EtcdRelease, etcd, cluster *harness.Cluster) *serverPair {
	pair := &serverPair{t: t, release: release, etcd: dialMember(t, etcd.Members[0])}
	for _, member := range selectServers(t, cluster, cluster.Members...) {
		pair.members = append(pair.members, dialMember(t, member))
	}
	return pair
}

// dialMember connects without clientv3, which retries, and which a member would
// redirect whenever a busy machine makes it lag.
func dialMember(t *testing.T, member *harness.Member) *grpc.ClientConn {
	connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	harness.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// exchange is one request's round trip on a connection.
type exchange func(*grpc.ClientConn) (proto.Message, error)

// compare returns etcd's result.
func (p *serverPair) compare(request proto.Message, send exchange) (proto.Message, error) {
	p.t.Helper()
	p.requestCount++
	expected, expectedErr := send(p.etcd)
	actual, actualErr := send(p.members[p.requestCount%len(p.members)])
	normalizeResponse(expected)
	normalizeResponse(actual)
	if p.release == harness.Etcd37 {
		removeKeysOnlyLeases(request, actual)
	}
	if !p.isEqualError(request, expectedErr, actualErr) || expectedErr == nil && !proto.Equal(expected, actual) {
		p.t.Fatalf("request %d: %T %s\netcd:     %s, error %v\nsteadykv: %s, error %v",
			p.requestCount, request, formatMessage(request), formatMessage(expected), expectedErr, formatMessage(actual), actualErr)
	}
	return expected, expectedErr
}

// operationErrors are the errors of a Txn's operations. If several apply, releases
// before 3.7 report another one; see docs/differences.md.
var operationErrors = errors.Join(rpctypes.ErrGRPCKeyNotFound, rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev)

func (p *serverPair) isEqualError(request proto.Message, expected, actual error) bool {
	_, isTxn := request.(*pb.TxnRequest)
	return proto.Equal(status.Convert(expected).Proto(), status.Convert(actual).Proto()) ||
		isTxn && p.release != harness.Etcd37 && errors.Is(operationErrors, expected) && errors.Is(operationErrors, actual)
}

// longLiteralPattern matches a quoted value of over 40 characters.
var longLiteralPattern = regexp.MustCompile(`(:"(?:[^"\\]|\\.){40})(?:[^"\\]|\\.)+"`)

func formatMessage(message any) string {
	return fmt.Sprintf("{%.4000s}", longLiteralPattern.ReplaceAllString(fmt.Sprint(message), `$1..."`))
}

// compareUnary calls method with request. emptyResponse gives the response type.
func (p *serverPair) compareUnary(method string, request, emptyResponse proto.Message) (proto.Message, error) {
	p.t.Helper()
	return p.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		response := proto.Clone(emptyResponse)
		return response, connection.Invoke(harness.NewContext(p.t), method, request, response, load.GetStreamOptions()...)
	})
}

// compareRequest selects the unary method by the type of request.
func (p *serverPair) compareRequest(request proto.Message) (proto.Message, error) {
	p.t.Helper()
	switch request.(type) {
	case *pb.RangeRequest:
		return p.compareUnary(pb.KV_Range_FullMethodName, request, &pb.RangeResponse{})
	case *pb.PutRequest:
		return p.compareUnary(pb.KV_Put_FullMethodName, request, &pb.PutResponse{})
	case *pb.DeleteRangeRequest:
		return p.compareUnary(pb.KV_DeleteRange_FullMethodName, request, &pb.DeleteRangeResponse{})
	case *pb.TxnRequest:
		return p.compareUnary(pb.KV_Txn_FullMethodName, request, &pb.TxnResponse{})
	case *pb.CompactionRequest:
		return p.compareUnary(pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{})
	case *pb.LeaseGrantRequest:
		return p.compareUnary(pb.Lease_LeaseGrant_FullMethodName, request, &pb.LeaseGrantResponse{})
	case *pb.LeaseRevokeRequest:
		return p.compareUnary(pb.Lease_LeaseRevoke_FullMethodName, request, &pb.LeaseRevokeResponse{})
	case *pb.LeaseTimeToLiveRequest:
		return p.compareUnary(pb.Lease_LeaseTimeToLive_FullMethodName, request, &pb.LeaseTimeToLiveResponse{})
	case *pb.LeaseLeasesRequest:
		return p.compareUnary(pb.Lease_LeaseLeases_FullMethodName, request, &pb.LeaseLeasesResponse{})
	}
	panic(fmt.Sprintf("no method for request type %T", request))
}

// compareRangeStream compares the merged chunks, because their sizes are unspecified.
func (p *serverPair) compareRangeStream(request *pb.RangeRequest) {
	p.t.Helper()
	if p.release != harness.Etcd37 {
		return // Older releases have no RangeStream.
	}
	_, _ = p.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		if connection == p.etcd && request.SortTarget != pb.RangeRequest_KEY && request.SortOrder == pb.RangeRequest_NONE &&
			request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision == 0 {
			// etcd's RangeStream miscounts in this case; see docs/differences.md.
			return pb.NewKVClient(connection).Range(harness.NewContext(p.t), request)
		}
		merged := &pb.RangeResponse{}
		stream, err := pb.NewKVClient(connection).RangeStream(harness.NewContext(p.t), request, load.GetStreamOptions()...)
		for err == nil {
			var chunk *pb.RangeStreamResponse
			if chunk, err = stream.Recv(); err == nil {
				if merged.Header != nil {
					return merged, errors.New("a chunk follows the chunk with the header")
				}
				proto.Merge(merged, chunk.RangeResponse)
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return merged, err
	})
}

func (p *serverPair) compareKeepAlive(request *pb.LeaseKeepAliveRequest) {
	p.t.Helper()
	_, _ = p.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(harness.NewContext(p.t), load.GetStreamOptions()...)
		harness.RequireNoError(p.t, err)
		harness.RequireNoError(p.t, stream.Send(request))
		harness.RequireNoError(p.t, stream.CloseSend())
		response, err := stream.Recv()
		if err == nil {
			response.Header.Revision = 0 // The revision that this member has applied, which may lag.
		}
		return response, err
	})
}

type headerGetter interface{ GetHeader() *pb.ResponseHeader }

// normalizeResponse removes what differs between any two clusters: IDs, terms,
// remaining TTLs and the order of unordered lists.
func normalizeResponse(response proto.Message) {
	if header := response.(headerGetter).GetHeader(); header != nil {
		header.ClusterId, header.MemberId, header.RaftTerm = min(header.ClusterId, 1), min(header.MemberId, 1), min(header.RaftTerm, 1)
	}
	switch typed := response.(type) {
	case *pb.LeaseTimeToLiveResponse:
		typed.TTL = min(typed.TTL, 1)
		slices.SortFunc(typed.Keys, bytes.Compare)
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(typed.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	}
}

// removeKeysOnlyLeases removes the leases that etcd 3.7 omits; see docs/differences.md.
func removeKeysOnlyLeases(request, response proto.Message) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if request.GetKeysOnly() && request.SortTarget != pb.RangeRequest_VALUE {
			for _, keyValue := range response.(*pb.RangeResponse).GetKvs() {
				keyValue.Lease = 0
			}
		}
	case *pb.TxnRequest:
		response, operations := response.(*pb.TxnResponse), request.GetFailure()
		if response.GetSucceeded() {
			operations = request.GetSuccess()
		}
		for i := range min(len(operations), len(response.GetResponses())) {
			removeKeysOnlyLeases(operations[i].GetRequestRange(), response.Responses[i].GetResponseRange())
			removeKeysOnlyLeases(operations[i].GetRequestTxn(), response.Responses[i].GetResponseTxn())
		}
	}
}
