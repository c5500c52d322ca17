package api

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// callMemory is the recycled memory of a unary call's request and response. Nothing
// may retain a part of either after the response has been sent.
type callMemory struct {
	callAdmission
	encodedRequest []byte
	txn            simpleTxn
	scratch        mvcc.Scratch
	write          identifiedWrite
	// decode is the method value of decodeRequest, which is allocated once.
	decode func(any) error
}

var callMemories = sync.Pool{New: func() any {
	memory := new(callMemory)
	memory.decode, memory.scratch.Governor = memory.decodeRequest, memory
	return memory
}}

// callMemoryKey is the context key of a call's *callMemory, which is its admission.FlowSource.
type callMemoryKey = admission.FlowSourceKey

// getCallMemory requires the context of a call with one request.
func getCallMemory(ctx context.Context) *callMemory { return ctx.Value(callMemoryKey{}).(*callMemory) }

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

// handleUnary calls the method's handler.
func (c *call) handleUnary(memory *callMemory) (any, error) {
	if err := memory.reserveDecoded(); err != nil {
		return nil, err
	}
	if c.hasRequestID {
		return c.handleIdentifiedWrite(memory)
	}
	return c.callHandler(memory)
}

func (c *call) callHandler(memory *callMemory) (any, error) {
	response, err := c.method.unaryHandler(c.method.service, c.ctx, memory.decode, nil)
	if memory.fairCall.DeletesRange {
		memory.record.deletedKeyCount = countDeletedKeys(response)
	}
	return response, err
}

// serveUnary leaves its memory to the garbage collector after an error, because the
// error, or a write of net/http that failed, may still refer to it.
func (c *call) serveUnary() error {
	memory := getCallMemory(c.ctx)
	memory.encodedRequest = c.getRequest()
	var response any
	err := memory.runInTurn(func() (err error) {
		response, err = c.handleUnary(memory)
		return err
	})
	if err == nil {
		err = c.convertLateError(c.sendResponse(response, memory.scratch.GetByteCount()))
	}
	if err == nil {
		memory.scratch.Release()
	} else {
		// The call may now wait for a peer or a leader.
		memory.scratch = mvcc.Scratch{Governor: memory}
		memory.processor.Release()
	}
	memory.encodedRequest, memory.txn = nil, simpleTxn{}
	return err
}
