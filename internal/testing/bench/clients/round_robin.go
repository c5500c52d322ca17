package clients

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"steadykv.example/steadykv/internal/base/wait"
)

// roundRobinLibrary retries only what gRPC itself does, like the clients on grpc-java and on gRPC's C core.
type roundRobinLibrary struct{ connection *grpc.ClientConn }

func newRoundRobinLibrary(addresses []string) (library, error) {
	connection, err := DialRoundRobin(addresses)
	return roundRobinLibrary{connection}, err
}

// DialRoundRobin returns the connection of a RoundRobin client. addresses holds HOST:PORT of each member.
func DialRoundRobin(addresses []string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	members := manual.NewBuilderWithScheme("members")
	members.InitialState(state)
	return grpc.NewClient("members:///cluster", append(options, grpc.WithResolvers(members), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "round_robin"}`))...)
}

func (l roundRobinLibrary) putKey(ctx context.Context, key, value string, leaseID int64) error {
	_, err := pb.NewKVClient(l.connection).Put(ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: leaseID})
	return err
}

func (l roundRobinLibrary) getKey(ctx context.Context, key string) error {
	_, err := pb.NewKVClient(l.connection).Range(ctx, &pb.RangeRequest{Key: []byte(key)})
	return err
}

func (l roundRobinLibrary) grantLease(ctx context.Context, ttlSeconds int64) (int64, error) {
	response, err := pb.NewLeaseClient(l.connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttlSeconds})
	return response.GetID(), err
}

func (l roundRobinLibrary) renewLease(ctx context.Context, id int64, interval time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(l.connection).LeaseKeepAlive(ctx)
	for ; err == nil; err = wait.Sleep(ctx, interval) {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv returns the cause of a failure.
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
	return err
}

func (l roundRobinLibrary) watchKey(ctx context.Context, key string, watch *watchRecorder) error {
	stream, err := pb.NewWatchClient(l.connection).Watch(ctx)
	if err != nil {
		return err
	}
	// Recv returns the cause of a failure.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}})
	for err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			watch.recordEvent(event.Kv.Version)
		}
	}
	return err
}

func (l roundRobinLibrary) close() { l.connection.Close() }
