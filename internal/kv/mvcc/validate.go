package mvcc

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// ValidateRange returns etcd's error for a malformed request.
func ValidateRange(request *pb.RangeRequest) error {
	if len(request.GetKey()) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	if request.SortOrder < pb.RangeRequest_NONE || request.SortOrder > pb.RangeRequest_DESCEND ||
		request.SortTarget < pb.RangeRequest_KEY || request.SortTarget > pb.RangeRequest_VALUE {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// ValidateRangeStream also rejects the options that RangeStream does not support.
func ValidateRangeStream(request *pb.RangeRequest) error {
	if err := ValidateRange(request); err != nil {
		return err
	}
	query := makeRangeQuery(request)
	if query.isSorted() && query.sortOrder != pb.RangeRequest_NONE {
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	}
	if query.hasFilters() {
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	return nil
}

// ValidatePut returns etcd's error for a malformed request.
func ValidatePut(request *pb.PutRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// ValidateDeleteRange returns etcd's error for a malformed request.
func ValidateDeleteRange(request *pb.DeleteRangeRequest) error {
	if len(request.GetKey()) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

// ValidateTxn returns etcd's error for a malformed request.
func ValidateTxn(request *pb.TxnRequest, maxOperations int) error {
	if err := validateOperations(request, maxOperations); err != nil {
		return err
	}
	for _, branch := range getBranches(request) {
		if len(branch) == 1 && branch[0].GetRequestTxn() == nil {
			continue
		}
		if _, isDisjoint := collectWrites(branch); !isDisjoint {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	return nil
}

func getBranches(request *pb.TxnRequest) [2][]*pb.RequestOp {
	return [2][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()}
}

// validateOperations charges each nesting level for its longest list.
func validateOperations(request *pb.TxnRequest, maxOperations int) error {
	maxOperations -= max(len(request.GetCompare()), len(request.GetSuccess()), len(request.GetFailure()))
	if maxOperations < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	if slices.ContainsFunc(request.GetCompare(), func(compare *pb.Compare) bool { return len(compare.GetKey()) == 0 }) {
		return rpctypes.ErrGRPCEmptyKey
	}
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			err := rpctypes.ErrGRPCKeyNotFound // etcd's error for an empty operation
			switch typed := operation.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				err = ValidateRange(typed.RequestRange)
			case *pb.RequestOp_RequestPut:
				err = ValidatePut(typed.RequestPut)
			case *pb.RequestOp_RequestDeleteRange:
				err = ValidateDeleteRange(typed.RequestDeleteRange)
			case *pb.RequestOp_RequestTxn:
				err = validateOperations(typed.RequestTxn, maxOperations)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// writeSet holds the keys that a branch may put and the ranges it may delete.
type writeSet struct {
	puts    map[string]bool
	deletes []keyrange.Range
}

// conflictsWith takes a range_end of "\x00" literally, as etcd's validation
// does. A revision can therefore both put and delete one key.
func (w *writeSet) conflictsWith(key []byte) bool {
	return w.puts[string(key)] || slices.ContainsFunc(w.deletes, func(keys keyrange.Range) bool {
		if keys.IsSingleKey() {
			return bytes.Equal(key, keys.Key)
		}
		return !keys.IsUnbounded() && keys.Contains(key)
	})
}

// collectWrites reports whether no put overlaps another put or a delete. Like
// etcd it compares a nested put only with the deletes of this level and of
// earlier nested transactions.
func collectWrites(branch []*pb.RequestOp) (writes writeSet, isDisjoint bool) {
	writes.puts = make(map[string]bool, len(branch))
	for _, operation := range branch {
		if request := operation.GetRequestDeleteRange(); request != nil {
			writes.deletes = append(writes.deletes, keyrange.Range{Key: request.Key, End: request.RangeEnd})
		}
	}
	for _, operation := range branch {
		nested := operation.GetRequestTxn()
		if nested == nil {
			continue
		}
		success, isSuccessDisjoint := collectWrites(nested.Success)
		failure, isFailureDisjoint := collectWrites(nested.Failure)
		if !isSuccessDisjoint || !isFailureDisjoint {
			return writes, false
		}
		// Only one of the two branches runs, so they may put the same key.
		for key := range failure.puts {
			success.puts[key] = true
		}
		for key := range success.puts {
			if writes.conflictsWith([]byte(key)) {
				return writes, false
			}
			writes.puts[key] = true
		}
		writes.deletes = append(append(writes.deletes, success.deletes...), failure.deletes...)
	}
	for _, operation := range branch {
		if request := operation.GetRequestPut(); request != nil {
			if writes.conflictsWith(request.Key) {
				return writes, false
			}
			writes.puts[string(request.Key)] = true
		}
	}
	return writes, true
}

// IsReadOnly reports whether both branches of request hold only Range operations.
func IsReadOnly(request *pb.TxnRequest) bool {
	isOther := func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil }
	return !slices.ContainsFunc(request.GetSuccess(), isOther) && !slices.ContainsFunc(request.GetFailure(), isOther)
}
