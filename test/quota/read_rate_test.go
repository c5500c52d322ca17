package quota

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestReadRateAppliesToRangeStreamAndToARepeatedKey(t *testing.T) {
	f := startFixture(t, make([]machine, 1))
	f.runLimitCommand("set", "--prefix="+fillPrefix, "--reads-per-second=0")
	ctx, connection := harness.NewContext(t), f.client.ActiveConnection()
	streamRange := func(key string) error {
		_, err := require.Value(pb.NewKVClient(connection).RangeStream(ctx, &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(key + "z")})).Recv()
		return err
	}
	requireErrorText(t, streamRange(fillPrefix), "reads-per-second=0")
	require.NoError(t, streamRange("other/"))

	decoy := require.Value(proto.Marshal(&pb.RangeRequest{Key: []byte("other/")}))
	request := require.Value(proto.MarshalOptions{}.MarshalAppend(decoy, &pb.RangeRequest{Key: []byte(fillPrefix)}))
	_, err := harness.InvokeEncoded(ctx, connection, pb.KV_Range_FullMethodName, request)
	requireErrorText(t, err, "reads-per-second=0")
}
