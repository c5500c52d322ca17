// Package fairness divides a member's capacity among users, key prefixes and connections.
package fairness

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/wire"
)

// A cost is in bytes of a value that take as long to commit.
const (
	// CallCost is the cost of a call besides its bytes and operations.
	CallCost = 4 << 10
	// operationCost is that of each operation of a transaction after the first.
	operationCost = 2 << 10
	// rangeDeleteCost is added for a delete of a range, whose size the request does not show.
	rangeDeleteCost = 16 << 10
)

// PrefixDepth is the number of components of the longest prefix that has a share of its own.
// For Kubernetes that is a resource and a namespace, or an API group and a resource.
const PrefixDepth = 3

// maxTxnDepth bounds the recursion into nested transactions. Deeper ones cost their bytes, and count as writes.
const maxTxnDepth = 8

// The numbers of the fields of etcd's requests.
const (
	keyField, rangeEndField                  = 1, 2
	compareKeyField, compareRangeEndField    = 3, 64
	compareField, successField, failureField = 1, 2, 3
	rangeField, putField, deleteField        = 1, 2, 3
	txnField                                 = 4
)

// Kind is the kind of work that a request causes. A transaction has the highest Kind of its operations.
type Kind uint8

const (
	// KindOther is any request that is none of the following, such as a renewal or an operator's command.
	KindOther Kind = iota
	// KindRead reads single keys or one lease.
	KindRead
	// KindScan reads a range of keys. Its Class.Cost does not include the response.
	KindScan
	// KindWrite may change keys, or grants or revokes a lease.
	KindWrite
)

// Class says whose a request is, and what it costs.
type Class struct {
	// User is the authenticated user. It is empty while auth is disabled.
	User string
	// Key is the first key that the request writes, or else its first key, and aliases it. A request about a lease has none.
	Key []byte
	// commonPrefixLength is that of GetCommonPrefix.
	commonPrefixLength int
	// Connection identifies the client's connection within the process.
	Connection uint64
	Kind       Kind
	Cost       int64
	// DeletesRange is set if an operation may delete a range of keys.
	DeletesRange bool
	// IsCritical is set if an operator has given User or a prefix of GetCommonPrefix that priority.
	IsCritical bool
}

// GetCommonPrefix returns the longest prefix of all keys that the request may write, or of all keys of a read.
func (c *Class) GetCommonPrefix() []byte { return c.Key[:c.commonPrefixLength] }

// Classify returns the Key, Kind and Cost of the encoded request of a gRPC method. It does not
// allocate or validate. The caller sets User and Connection.
func Classify(fullMethodName string, request []byte) Class {
	class := Class{Cost: CallCost + int64(len(request))}
	switch fullMethodName {
	case pb.KV_Txn_FullMethodName:
		class.Kind = KindRead
		class.Cost += operationCost * max(class.addTxn(request, maxTxnDepth)-1, 0)
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName:
		class.addOperation(rangeField, request)
	case pb.KV_Put_FullMethodName:
		class.addOperation(putField, request)
	case pb.KV_DeleteRange_FullMethodName:
		class.addOperation(deleteField, request)
	case pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName:
		class.Kind = KindWrite
	case pb.Lease_LeaseTimeToLive_FullMethodName:
		class.Kind = KindRead
	}
	return class
}

// MayWrite reports whether a request of a gRPC method can have KindWrite.
func MayWrite(fullMethodName string) bool {
	return fullMethodName == pb.KV_Txn_FullMethodName || Classify(fullMethodName, nil).Kind == KindWrite
}

// addTxn returns the number of operations in the longer branch of txn, and the compares beyond its first.
func (c *Class) addTxn(txn []byte, remainingDepth int) (operationCount int64) {
	if remainingDepth == 0 {
		c.addRange(KindWrite, []byte{}, nil)
		return 1
	}
	var counts [failureField + 1]int64
	for field := range wire.IterateFields(txn) {
		switch field.Number {
		case compareField:
			counts[compareField]++
			key, end := findRange(field.Bytes, compareKeyField, compareRangeEndField)
			c.addRange(KindRead, key, end)
		case successField, failureField:
			for operation := range wire.IterateFields(field.Bytes) {
				if operation.Number == txnField {
					counts[field.Number] += c.addTxn(operation.Bytes, remainingDepth-1)
				} else {
					counts[field.Number]++
					c.addOperation(int(operation.Number), operation.Bytes)
				}
			}
		}
	}
	return max(counts[compareField]-1, 0) + max(counts[successField], counts[failureField])
}

// addOperation takes the request in the field of a RequestOp with fieldNumber.
func (c *Class) addOperation(fieldNumber int, request []byte) {
	key, end := findRange(request, keyField, rangeEndField)
	switch {
	case fieldNumber == rangeField && len(end) > 0:
		c.addRange(KindScan, key, end)
	case fieldNumber == rangeField:
		c.addRange(KindRead, key, nil)
	case fieldNumber != putField && len(end) > 0:
		c.addRange(KindWrite, key, end)
		c.Cost, c.DeletesRange = c.Cost+rangeDeleteCost, true
	default:
		c.addRange(KindWrite, key, nil)
	}
}

// findRange returns the last occurrence of each field, as the decoder does.
func findRange(message []byte, keyNumber, endNumber protowire.Number) (key, end []byte) {
	for field := range wire.IterateFields(message) {
		if field.Number == keyNumber && field.Bytes != nil {
			key = field.Bytes
		} else if field.Number == endNumber && field.Bytes != nil {
			end = field.Bytes
		}
	}
	return key, end
}

// addRange records an access of kind. From the first write on, only writes affect Key and the common prefix.
func (c *Class) addRange(kind Kind, key, end []byte) {
	if kind < KindWrite && c.Kind == KindWrite {
		return
	}
	if c.Key == nil || kind == KindWrite && c.Kind < KindWrite {
		c.Key, c.commonPrefixLength = key, len(key)
	} else {
		c.commonPrefixLength = countCommonBytes(c.GetCommonPrefix(), key)
	}
	c.Kind = max(c.Kind, kind)
	if len(end) > 0 {
		length := countCommonBytes(key, end)
		// The range of a prefix ends at that prefix with its last byte incremented.
		if length+1 == len(end) && length < len(key) && key[length]+1 == end[length] {
			length++
		}
		c.commonPrefixLength = min(c.commonPrefixLength, length)
	}
}

func countCommonBytes(a, b []byte) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// GetPrefix returns the first depth components of key, or all if it has fewer. A component
// ends with a slash, so the last part of a key is none. A leading slash belongs to the first.
func GetPrefix(key []byte, depth int) []byte {
	length := 0
	for range depth {
		start := min(max(length, 1), len(key))
		index := bytes.IndexByte(key[start:], '/')
		if index < 0 {
			break
		}
		length = start + index + 1
	}
	return key[:length]
}
