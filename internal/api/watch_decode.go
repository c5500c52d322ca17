package api

import (
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// watchRequestDecoder decodes the usual create requests without an allocation. protobuf takes a third
// of a creation's time, and its garbage can start a collection while all watches of a member resume.
type watchRequestDecoder struct {
	request  pb.WatchRequest
	union    pb.WatchRequest_CreateRequest
	creation pb.WatchCreateRequest
}

var watchRequestDecoders = sync.Pool{New: func() any { return new(watchRequestDecoder) }}

// decode returns a request that may alias data, and is valid until release.
func (d *watchRequestDecoder) decode(data []byte) (*pb.WatchRequest, error) {
	if d.decodeCreation(data) {
		d.union.CreateRequest, d.request.RequestUnion = &d.creation, &d.union
		return &d.request, nil
	}
	return &d.request, decodeRequest(data, &d.request)
}

func (d *watchRequestDecoder) release() {
	*d = watchRequestDecoder{}
	watchRequestDecoders.Put(d)
}

// decodeCreation returns false unless data is only a create request, without filters or unknown fields. Each of its tags is one byte.
func (d *watchRequestDecoder) decodeCreation(data []byte) bool {
	const bytesType, varintType = byte(protowire.BytesType), byte(protowire.VarintType)
	const createRequestTag, keyTag, rangeEndTag = 1<<3 | bytesType, 1<<3 | bytesType, 2<<3 | bytesType
	const startRevisionTag, progressNotifyTag, prevKvTag = 3<<3 | varintType, 4<<3 | varintType, 6<<3 | varintType
	const watchIDTag, fragmentTag = 7<<3 | varintType, 8<<3 | varintType
	if len(data) == 0 || data[0] != createRequestTag {
		return false
	}
	fields, length := protowire.ConsumeBytes(data[1:])
	if length < 0 || 1+length != len(data) {
		return false
	}
	for creation := &d.creation; len(fields) > 0; fields = fields[1+length:] {
		var value uint64
		value, length = protowire.ConsumeVarint(fields[1:])
		switch fields[0] {
		case keyTag:
			creation.Key, length = protowire.ConsumeBytes(fields[1:])
		case rangeEndTag:
			creation.RangeEnd, length = protowire.ConsumeBytes(fields[1:])
		case startRevisionTag:
			creation.StartRevision = int64(value)
		case progressNotifyTag:
			creation.ProgressNotify = value != 0
		case prevKvTag:
			creation.PrevKv = value != 0
		case watchIDTag:
			creation.WatchId = int64(value)
		case fragmentTag:
			creation.Fragment = value != 0
		default:
			return false
		}
		if length < 0 {
			return false
		}
	}
	return true
}
