package mvcc

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// A transaction is encoded as a format version byte and then:
//
//	txn      count, compares; count, success operations; count, failure operations
//	compare  keys, varint target, varint result, then a byte string if the target
//	         is VALUE and a varint otherwise
//	keys     key and range_end as byte strings
//
// An operation is a kind byte and then:
//
//	range    keys, flags, sort order, sort target, varint limit, revision, minimum
//	         and maximum mod revision, minimum and maximum create revision
//	put      key, flags, varint lease, 4-byte digest, 4-byte length, stored value
//	delete   keys, flags
//	txn      as above
const txnFormatVersion = 1

type operationKind uint8

const (
	kindRange operationKind = iota + 1
	kindPut
	kindDelete
	kindTxn
)

const (
	flagKeysOnly = 1 << iota
	flagCountOnly
	flagPreviousValue
	flagIgnoreValue
	flagIgnoreLease
)

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// AppendTxn appends the log encoding of a validated request.
func AppendTxn(destination []byte, request *pb.TxnRequest) []byte {
	return appendTxnBody(append(slices.Grow(destination, EstimateTxnBytes(request)), txnFormatVersion), request)
}

// AppendPut appends the encoding of a Txn whose only operation is request.
func AppendPut(destination []byte, request *pb.PutRequest) []byte {
	destination = append(slices.Grow(destination, EstimatePutBytes(request)), txnFormatVersion, 0, 1)
	return append(appendPutOperation(destination, request), 0)
}

// AppendDeleteRange appends the encoding of a Txn whose only operation is request.
func AppendDeleteRange(destination []byte, request *pb.DeleteRangeRequest) []byte {
	return append(appendDeleteOperation(append(destination, txnFormatVersion, 0, 1), request), 0)
}

// fixedFieldBytes is an estimate of the numeric fields of one operation.
const fixedFieldBytes = 32

// EstimatePutBytes returns the capacity that AppendPut needs.
func EstimatePutBytes(request *pb.PutRequest) int {
	return fixedFieldBytes + len(request.Key) + getMaxStoredBytes(len(request.Value))
}

// EstimateTxnBytes returns the capacity that AppendTxn needs for the usual request.
func EstimateTxnBytes(request *pb.TxnRequest) (size int) {
	for _, compare := range request.Compare {
		size += fixedFieldBytes + len(compare.Key)
	}
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				size += EstimatePutBytes(put)
			} else {
				size += fixedFieldBytes + len(operation.GetRequestRange().GetKey()) + len(operation.GetRequestDeleteRange().GetKey())
			}
		}
	}
	return size
}

func appendTxnBody(destination []byte, request *pb.TxnRequest) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(request.GetCompare())))
	for _, compare := range request.GetCompare() {
		destination = appendCompare(destination, compare)
	}
	for _, branch := range getBranches(request) {
		destination = binary.AppendUvarint(destination, uint64(len(branch)))
		for _, operation := range branch {
			switch typed := operation.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				destination = appendRangeOperation(destination, typed.RequestRange)
			case *pb.RequestOp_RequestPut:
				destination = appendPutOperation(destination, typed.RequestPut)
			case *pb.RequestOp_RequestDeleteRange:
				destination = appendDeleteOperation(destination, typed.RequestDeleteRange)
			default:
				destination = appendTxnBody(append(destination, byte(kindTxn)), operation.GetRequestTxn())
			}
		}
	}
	return destination
}

func appendKeys(destination, key, rangeEnd []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(destination, key), rangeEnd)
}

func readKeys(reader *wire.Reader) keyrange.Range {
	return keyrange.Range{Key: reader.Bytes(), End: reader.Bytes()}
}

func appendVarints(destination []byte, values ...int64) []byte {
	for _, value := range values {
		destination = binary.AppendVarint(destination, value)
	}
	return destination
}

// comparison is a decoded Compare.
type comparison struct {
	keys   keyrange.Range
	target pb.Compare_CompareTarget
	result pb.Compare_CompareResult
	number int64
	value  []byte
}

// appendCompare treats an operand that does not match the target as zero.
func appendCompare(destination []byte, compare *pb.Compare) []byte {
	destination = appendKeys(destination, compare.Key, compare.RangeEnd)
	destination = appendVarints(destination, int64(compare.Target), int64(compare.Result))
	if compare.Target == pb.Compare_VALUE {
		return wire.AppendBytes(destination, compare.GetValue())
	}
	return binary.AppendVarint(destination, getCompareNumber(compare))
}

func getCompareNumber(compare *pb.Compare) (number int64) {
	switch compare.Target {
	case pb.Compare_VERSION:
		number = compare.GetVersion()
	case pb.Compare_CREATE:
		number = compare.GetCreateRevision()
	case pb.Compare_MOD:
		number = compare.GetModRevision()
	case pb.Compare_LEASE:
		number = compare.GetLease()
	}
	return number
}

func readComparison(reader *wire.Reader) comparison {
	compare := comparison{
		keys:   readKeys(reader),
		target: pb.Compare_CompareTarget(reader.Varint()),
		result: pb.Compare_CompareResult(reader.Varint()),
	}
	if compare.target == pb.Compare_VALUE {
		compare.value = reader.Bytes()
	} else {
		compare.number = reader.Varint()
	}
	return compare
}

func appendRangeOperation(destination []byte, request *pb.RangeRequest) []byte {
	destination = appendKeys(append(destination, byte(kindRange)), request.Key, request.RangeEnd)
	flags := getFlag(request.KeysOnly, flagKeysOnly) | getFlag(request.CountOnly, flagCountOnly)
	destination = append(destination, flags, byte(request.SortOrder), byte(request.SortTarget))
	return appendVarints(destination, request.Limit, request.Revision,
		request.MinModRevision, request.MaxModRevision, request.MinCreateRevision, request.MaxCreateRevision)
}

func appendPutOperation(destination []byte, request *pb.PutRequest) []byte {
	destination = wire.AppendBytes(append(destination, byte(kindPut)), request.Key)
	destination = append(destination, getFlag(request.PrevKv, flagPreviousValue)|
		getFlag(request.IgnoreValue, flagIgnoreValue)|getFlag(request.IgnoreLease, flagIgnoreLease))
	destination = littleEndian.AppendUint64(binary.AppendVarint(destination, request.Lease), 0)
	start := len(destination)
	destination, digest := appendStoredValue(destination, request.Value)
	littleEndian.PutUint32(destination[start-8:], digest)
	littleEndian.PutUint32(destination[start-4:], uint32(len(destination)-start))
	return destination
}

func appendDeleteOperation(destination []byte, request *pb.DeleteRangeRequest) []byte {
	destination = appendKeys(append(destination, byte(kindDelete)), request.Key, request.RangeEnd)
	return append(destination, getFlag(request.PrevKv, flagPreviousValue))
}

// operation is a decoded operation. Its slices alias the encoding.
type operation struct {
	kind  operationKind
	flags byte
	// query holds the keys of every kind and the options of a range.
	query rangeQuery

	// A put's stored value is at storedOffset in the encoding.
	lease        int64
	stored       []byte
	storedOffset int
	digest       uint32

	// In a plan, a txn is followed by the childCount operations of its branch.
	succeeded  bool
	childCount int
}

// read decodes the next operation, except for the body of a txn.
func (o *operation) read(reader *wire.Reader) {
	query := &o.query
	switch o.kind = operationKind(reader.Byte()); o.kind {
	case kindRange:
		query.keys, o.flags = readKeys(reader), reader.Byte()
		query.isKeysOnly, query.isCountOnly = o.flags&flagKeysOnly != 0, o.flags&flagCountOnly != 0
		query.sortOrder, query.sortTarget = pb.RangeRequest_SortOrder(reader.Byte()), pb.RangeRequest_SortTarget(reader.Byte())
		query.limit, query.revision = reader.Varint(), reader.Varint()
		query.minModRevision, query.maxModRevision = reader.Varint(), reader.Varint()
		query.minCreateRevision, query.maxCreateRevision = reader.Varint(), reader.Varint()
	case kindPut:
		query.keys.Key, o.flags, o.lease, o.digest = reader.Bytes(), reader.Byte(), reader.Varint(), reader.Uint32()
		length := reader.Uint32()
		o.storedOffset = reader.Offset()
		o.stored = reader.Raw(int(length))
		if len(query.keys.Key) == 0 {
			reader.Fail("put with an empty key")
		}
	case kindDelete:
		query.keys, o.flags = readKeys(reader), reader.Byte()
	case kindTxn:
	default:
		reader.Fail("unknown operation kind")
	}
}
