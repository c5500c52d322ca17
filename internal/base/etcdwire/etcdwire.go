// Package etcdwire encodes the parts of etcd's most frequent responses. The result is that of the protobuf
// library, which needs over twice as long. The field numbers are those of rpc.proto and kv.proto.
package etcdwire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxFieldBytes bounds an integer field, and the tag and length of any other.
	maxFieldBytes = 1 + 10
	// MaxHeaderBytes bounds what AppendHeader appends. The header's length therefore takes one byte.
	MaxHeaderBytes = 2 + 4*maxFieldBytes
	// MaxKeyValueOverheadBytes bounds the field of a KeyValue without the bytes of its key and value.
	MaxKeyValueOverheadBytes = 7 * maxFieldBytes
)

// AppendInteger appends a field, unless value is 0.
func AppendInteger(destination []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return destination
	}
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.VarintType), value)
}

// AppendLengthPrefix starts a field of length bytes.
func AppendLengthPrefix(destination []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.BytesType), uint64(length))
}

// MeasureField returns the size of a field of length bytes. Its number must be below 16.
func MeasureField(length int) int { return 1 + protowire.SizeBytes(length) }

// AppendHeader appends field 1 of a response, unless header is nil.
func AppendHeader(destination []byte, header *pb.ResponseHeader) []byte {
	if header == nil {
		return destination
	}
	destination = AppendLengthPrefix(destination, 1, 0)
	start := len(destination)
	destination = AppendInteger(AppendInteger(destination, 1, header.ClusterId), 2, header.MemberId)
	destination = AppendInteger(AppendInteger(destination, 3, uint64(header.Revision)), 4, header.RaftTerm)
	destination[start-1] = byte(len(destination) - start)
	return destination
}

func measureKeyValue(keyValue *mvccpb.KeyValue) (size int) {
	for _, value := range [...]int64{keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease} {
		if value != 0 {
			size += 1 + protowire.SizeVarint(uint64(value))
		}
	}
	for _, length := range [...]int{len(keyValue.Key), len(keyValue.Value)} {
		if length > 0 {
			size += MeasureField(length)
		}
	}
	return size
}

// AppendKeyValueStart appends a field with keyValue up to the bytes of its value. Those and AppendKeyValueEnd must follow.
func AppendKeyValueStart(destination []byte, number protowire.Number, keyValue *mvccpb.KeyValue) []byte {
	destination = AppendLengthPrefix(destination, number, measureKeyValue(keyValue))
	if len(keyValue.Key) > 0 {
		destination = append(AppendLengthPrefix(destination, 1, len(keyValue.Key)), keyValue.Key...)
	}
	destination = AppendInteger(AppendInteger(destination, 2, uint64(keyValue.CreateRevision)), 3, uint64(keyValue.ModRevision))
	destination = AppendInteger(destination, 4, uint64(keyValue.Version))
	if len(keyValue.Value) > 0 {
		destination = AppendLengthPrefix(destination, 5, len(keyValue.Value))
	}
	return destination
}

// AppendKeyValueEnd appends what follows the value of keyValue.
func AppendKeyValueEnd(destination []byte, keyValue *mvccpb.KeyValue) []byte {
	return AppendInteger(destination, 6, uint64(keyValue.Lease))
}

// MeasureEvent returns the length of what AppendEvent appends.
func MeasureEvent(event *mvccpb.Event) (size int) {
	if event.Type != 0 {
		size = 1 + protowire.SizeVarint(uint64(event.Type))
	}
	for _, keyValue := range [...]*mvccpb.KeyValue{event.Kv, event.PrevKv} {
		if keyValue != nil {
			size += MeasureField(measureKeyValue(keyValue))
		}
	}
	return size
}

// AppendEvent appends the fields of event.
func AppendEvent(destination []byte, event *mvccpb.Event) []byte {
	destination = AppendInteger(destination, 1, uint64(event.Type))
	return appendKeyValue(appendKeyValue(destination, 2, event.Kv), 3, event.PrevKv)
}

func appendKeyValue(destination []byte, number protowire.Number, keyValue *mvccpb.KeyValue) []byte {
	if keyValue == nil {
		return destination
	}
	return AppendKeyValueEnd(append(AppendKeyValueStart(destination, number, keyValue), keyValue.Value...), keyValue)
}
