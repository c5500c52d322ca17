package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/mvcc"
)

// measureTxn estimates the memory for the larger branch of request. Unless
// includesSingleKeys, a branch with one operation on one key counts as 0, which keeps
// ordinary writes from taking the store's lock.
func measureTxn(store *mvcc.Store, request *pb.TxnRequest, includesSingleKeys bool) (maxBytes int64) {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		var branchBytes int64
		countsSingleKeys := includesSingleKeys || len(branch) > 1
		for _, operation := range branch {
			switch variant := operation.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				if countsSingleKeys || len(variant.RequestRange.GetRangeEnd()) > 0 {
					branchBytes += store.MeasureRange(variant.RequestRange).MemoryBytes
				}
			case *pb.RequestOp_RequestDeleteRange:
				if countsSingleKeys || len(variant.RequestDeleteRange.GetRangeEnd()) > 0 {
					branchBytes += measureDelete(store, variant.RequestDeleteRange)
				}
			case *pb.RequestOp_RequestPut:
				if countsSingleKeys && variant.RequestPut.GetPrevKv() {
					branchBytes += store.MeasureRange(&pb.RangeRequest{Key: variant.RequestPut.Key}).MemoryBytes
				}
			case *pb.RequestOp_RequestTxn:
				branchBytes += measureTxn(store, variant.RequestTxn, true)
			}
		}
		maxBytes = max(maxBytes, branchBytes)
	}
	return maxBytes
}

func measureDelete(store *mvcc.Store, request *pb.DeleteRangeRequest) int64 {
	if !request.GetPrevKv() {
		return 0
	}
	return store.MeasureRange(&pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd}).MemoryBytes
}
