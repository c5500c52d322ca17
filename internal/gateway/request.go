package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv/internal/admission"
	"steadykv/internal/grpcserver"
)

const (
	// CopyCount is the number of copies of a message: its frames, its decoded form, and JSON with base64.
	CopyCount = 4
	// writtenCopyCount is that of JSON text while it is written.
	writtenCopyCount = 2
	// WindowBytes is the stream window that Config.Conn must have. It bounds what the Gateway holds for a client that does not read.
	WindowBytes = 64 << 10
	// requestKey carries the ID of a Request in its call.
	requestKey = "steadykv-gateway-request"
	// maxChargedBodyBytes is the length of a JSON body from which all of it is reserved.
	maxChargedBodyBytes = 32 << 10
)

// Request counts the memory of one JSON request, which outlasts its gRPC call.
// It is the request's body and its response writer.
type Request struct {
	http.ResponseWriter
	Caller
	ctx       context.Context
	id        string
	responses *admission.SizedBudget
	memory    admission.Call

	body io.ReadCloser
	// maxBodyBytes is 0 for a stream of requests, which is charged as it is read.
	readBytes, maxBodyBytes int
	// mayWait is false for HTTP/2, where waiting streams would fill the connection's window.
	mayWait, isReserved bool

	mutex    sync.Mutex
	response admission.Reservation
	// processor is held while a large message is converted.
	processor admission.Processor
	// messages are the reservations of large watch responses that are not written yet, in order.
	messages   []admission.Reservation
	isFinished bool
}

// registerRequest gives r an ID. The caller must call finishRequest.
func (g *Gateway) registerRequest(r *Request) {
	r.id = strconv.FormatUint(g.requestCount.Add(1), 10)
	g.requests.Store(r.id, r)
}

// FindRequest returns the request that has made the call of ctx, or nil.
func (g *Gateway) FindRequest(ctx context.Context) *Request {
	found, _ := g.requests.Load(grpcserver.GetMetadata(ctx).Get(requestKey))
	r, _ := found.(*Request)
	return r
}

func (g *Gateway) finishRequest(r *Request) {
	g.requests.Delete(r.id)
	r.memory.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	r.processor.Release()
	r.response.Release()
	for i := range r.messages {
		r.messages[i].Release()
	}
}

// ReserveMessage reserves memoryBytes for the next message of a stream, until the Gateway has written it.
func (r *Request) ReserveMessage(memoryBytes int64) error {
	reserved, err := r.responses.Reserve(r.ctx, r.Account, memoryBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && !r.isFinished {
		r.messages = append(r.messages, reserved)
	} else {
		reserved.Release()
	}
	return err
}

// waitForProcessor precedes the conversion of a message, unless it is small. The call or Write that follows ends the time slice.
func (r *Request) waitForProcessor(messageBytes int64) error {
	if CopyCount*messageBytes <= admission.MaxSmallBytes {
		return nil
	}
	r.ReleaseProcessor()
	var processor admission.Processor
	err := processor.Acquire(r.ctx, r.Account)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processor = processor
	return err
}

// ReleaseProcessor reports that the request has been converted.
func (r *Request) ReleaseProcessor() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processor.Release()
}

// prepareJSONResponse runs before the gateway converts response, which may be nil.
func prepareJSONResponse(_ context.Context, writer http.ResponseWriter, response proto.Message) error {
	return writer.(*Request).waitForProcessor(int64(proto.Size(response)))
}

// TakeReservation moves reserved to r, unless r has finished.
func (r *Request) TakeReservation(reserved *admission.Reservation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isFinished {
		r.response, *reserved = *reserved, r.response
	}
}

// Read counts what decoding will make of the data, before it returns that data.
func (r *Request) Read(destination []byte) (int, error) {
	if !r.isReserved && r.maxBodyBytes > 0 && r.readBytes >= maxChargedBodyBytes {
		if err := r.memory.ReserveBody(r.ctx, CopyCount*r.maxBodyBytes, r.mayWait); err != nil {
			return 0, err
		}
		r.isReserved = true
	}
	length, err := r.body.Read(destination[:min(len(destination), maxChargedBodyBytes)])
	r.readBytes += length
	r.memory.CountReceived(length)
	var chargedBytes int
	if r.maxBodyBytes > 0 {
		chargedBytes = admission.DecodedOperationBytes * bytes.Count(destination[:length], []byte("{"))
	}
	if !r.isReserved {
		chargedBytes += CopyCount * length
	}
	if chargeErr := r.memory.Charge(chargedBytes); chargeErr != nil {
		return 0, chargeErr
	}
	if err != nil {
		r.memory.FinishBody()
	}
	return length, err
}

func (r *Request) Close() error { return r.body.Close() }

func (r *Request) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// Write counts the part of data that is not reserved, while it blocks.
func (r *Request) Write(data []byte) (int, error) {
	r.mutex.Lock()
	r.processor.Release()
	var message admission.Reservation
	// JSON is longer than its message, so a shorter write belongs to an earlier one.
	if len(r.messages) > 0 && CopyCount*int64(len(data)) >= r.messages[0].GetByteCount() {
		message, r.messages = r.messages[0], r.messages[1:]
		defer message.Release()
	}
	unreserved := r.responses.Add(r.Account, max(0, writtenCopyCount*int64(len(data))-r.response.GetByteCount()-message.GetByteCount()))
	r.mutex.Unlock()
	defer unreserved.Release()
	r.Account.StartSend()
	defer r.Account.FinishSend()
	return r.ResponseWriter.Write(data)
}

// jsonMarshaler allocates the JSON of a list once. Growing it would allocate five times its
// size, in copies that cannot be preempted and so delay the start of a collection.
type jsonMarshaler struct{ *runtime.JSONPb }

func (m jsonMarshaler) Marshal(value any) ([]byte, error) {
	// fieldBytes covers the names and numbers of a key or a header.
	const fieldBytes = 160
	if list, isList := value.(*pb.RangeResponse); isList {
		return m.MarshalAppend(make([]byte, 0, proto.Size(list)/3*4+fieldBytes*(len(list.Kvs)+1)), list)
	}
	return m.JSONPb.Marshal(value)
}
