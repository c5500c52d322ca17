package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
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
	// For a stream, these count only the requests that are not sent yet, which are charged as they are read.
	readBytes, maxBodyBytes int
	// A body waits for memory only if isHTTP1, because waiting HTTP/2 streams would fill the connection's window.
	isHTTP1, isStream, isReserved bool
	// isBodyComplete is set once Read has returned io.EOF.
	isBodyComplete atomic.Bool

	mutex    sync.Mutex
	response admission.Reservation
	// processor is held while a large message is converted.
	processor admission.Processor
	// unsent is the reservation of ReserveMessage, until RecordMessage moves it to messages.
	unsent admission.Reservation
	// messages are the reservations of large responses of a stream that are not written yet, in order.
	messages []reservedMessage
	// The call has sent sentCount messages, and the Gateway has received receivedCount.
	sentCount, receivedCount uint64
	isFinished               bool
}

// reservedMessage is the memory of the message with a sequenceNumber, which starts at 1.
type reservedMessage struct {
	admission.Reservation
	sequenceNumber uint64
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
	r.unsent.Release()
	for i := range r.messages {
		r.messages[i].Release()
	}
}

// ReserveMessage reserves memoryBytes for a message of a stream. RecordMessage or ReleaseUnsentMessage must follow.
func (r *Request) ReserveMessage(memoryBytes int64) error {
	r.ReleaseUnsentMessage()
	reserved, err := r.responses.Reserve(r.ctx, r.Account, memoryBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && !r.isFinished {
		r.unsent, reserved = reserved, r.unsent
	}
	reserved.Release()
	return err
}

// ReleaseUnsentMessage undoes ReserveMessage for a message that was dropped, such as a relay's duplicate.
func (r *Request) ReleaseUnsentMessage() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsent.Release()
}

// RecordMessage precedes each message of a stream that uses ReserveMessage. A message
// above WindowBytes keeps that reservation until the Gateway has written it.
func (r *Request) RecordMessage(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sentCount++
	if byteCount > WindowBytes && r.unsent.GetByteCount() > 0 {
		r.messages, r.unsent = append(r.messages, reservedMessage{r.unsent, r.sentCount}), admission.Reservation{}
	}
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
	r := writer.(*Request)
	if response != nil {
		r.receivedCount++
	}
	return r.waitForProcessor(int64(proto.Size(response)))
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
	if r.isStream && r.readBytes >= r.maxBodyBytes {
		return 0, rpctypes.ErrGRPCRequestTooLarge
	}
	if !r.isReserved && !r.isStream && r.readBytes >= maxChargedBodyBytes {
		if err := r.memory.ReserveBody(r.ctx, CopyCount*r.maxBodyBytes, r.isHTTP1); err != nil {
			return 0, err
		}
		r.isReserved = true
	}
	length, err := r.body.Read(destination[:min(len(destination), maxChargedBodyBytes)])
	if errors.Is(err, io.EOF) {
		r.isBodyComplete.Store(true)
	}
	r.readBytes += length
	r.memory.CountReceived(length)
	var chargedBytes int
	if !r.isStream {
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
	if len(r.messages) > 0 && r.messages[0].sequenceNumber <= r.receivedCount {
		message, r.messages = r.messages[0].Reservation, r.messages[1:]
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
