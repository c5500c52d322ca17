package keyrange

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// IsSingleChunk reports whether the response to a RangeStream request has only one chunk.
func IsSingleChunk(request *pb.RangeRequest) bool {
	return request.CountOnly || len(request.RangeEnd) == 0 || request.SortTarget != pb.RangeRequest_KEY || request.SortOrder == pb.RangeRequest_DESCEND
}
