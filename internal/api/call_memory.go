package api

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/mvcc"
)

// callMemory is the recycled memory of a unary call's request and response. Nothing
// may retain a part of either after the response has been sent.
type callMemory struct {
	encodedRequest []byte
	txn            simpleTxn
	scratch        mvcc.Scratch
	// decode is the method value of decodeRequest, which is allocated once.
	decode func(any) error
}

var callMemories = sync.Pool{New: func() any {
	memory := new(callMemory)
	memory.decode = memory.decodeRequest
	return memory
}}

// scratchKey is the context key of a unary call's *mvcc.Scratch.
type scratchKey struct{}

// getScratch returns nil unless ctx is that of a unary call.
func getScratch(ctx context.Context) *mvcc.Scratch {
	scratch, _ := ctx.Value(scratchKey{}).(*mvcc.Scratch)
	return scratch
}

// decodeRequest lets the common requests alias encodedRequest.
func (m *callMemory) decodeRequest(message any) error {
	isDecoded := false
	switch request := message.(type) {
	case *pb.TxnRequest:
		isDecoded = m.txn.decode(m.encodedRequest, request)
	case *pb.PutRequest:
		isDecoded = decodeSimplePut(m.encodedRequest, request)
	}
	if isDecoded {
		return nil
	}
	return decodeRequest(m.encodedRequest, message)
}

// serveUnary leaves its memory to the garbage collector after an error, because the
// error, or a write of net/http that failed, may still refer to it.
func (c *call) serveUnary() error {
	memory := callMemories.Get().(*callMemory)
	memory.encodedRequest = c.request.buffer.ReadOnlyData()
	response, err := c.method.unaryHandler(c.method.service, context.WithValue(c.ctx, scratchKey{}, &memory.scratch), memory.decode, nil)
	if err == nil {
		err = c.sendResponse(response, memory.scratch.GetByteCount())
	}
	if err == nil {
		memory.scratch.Release()
		memory.encodedRequest, memory.txn = nil, simpleTxn{}
		callMemories.Put(memory)
	}
	return err
}
