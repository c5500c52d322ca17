package requestid

import (
	"encoding/binary"
	"path"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
)

// ServiceName is the gRPC service of writes with an ID. etcd answers it with Unimplemented.
// Its messages are not protobuf:
//
//	Open request     secret 8 bytes | slot count uvarint | optionally, from release 0.6.0: proxy ID 8 bytes | is new process bool
//	Open response    AppendSession
//	Retire request   AppendID
//	Retire response  empty
//	write request    AppendID | the etcd request
//	write response   0 | the etcd response, or gRPC code byte | error message
//
// A write response is the outcome of the write, and is the same for every copy. An error
// of the call concerns only that copy. After one for which IsRejection holds, that copy can never be applied.
const ServiceName = "steadykv.Session"

// OpenMethod opens a session. With auth enabled, any user may call it.
const OpenMethod = "/" + ServiceName + "/Open"

// RetireMethod succeeds only if no copy of the write with an ID has been applied, and none will be. The
// session's secret is its only credential, because the token of that write may be invalid. It needs cluster version 3.
const RetireMethod = "/" + ServiceName + "/Retire"

// PingMethod has no handler, so every server answers it at once with Unimplemented. A member that
// redirects calls answers with a redirect instead.
const PingMethod = "/" + ServiceName + "/Ping"

// SuccessionMethod tells a proxy whether it may follow to this cluster. It needs no user, and release 0.5.0. The request
// is empty, and the response is: is restored bool | epoch 8 bytes | from release 0.6.0: AppendIncarnations | has at most
// MaxSmallFleetConnections bool. A reader ignores any later fields.
const SuccessionMethod = "/" + ServiceName + "/Succession"

// MaxSmallFleetConnections bounds the clients of a member that it lets replace their members without a delay.
const MaxSmallFleetConnections = 250

// AppendIncarnations appends: count uvarint | count * 8 bytes. They are the random numbers of the member's
// own processes and of those that it has heard from, since its machine booted. None is on a disk, so a copy of the volumes reports others.
func AppendIncarnations(destination []byte, incarnations []uint64) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(incarnations)))
	for _, incarnation := range incarnations {
		destination = binary.LittleEndian.AppendUint64(destination, incarnation)
	}
	return destination
}

// ReadIncarnations never returns nil.
func ReadIncarnations(reader *wire.Reader) []uint64 {
	incarnations := make([]uint64, reader.Count())
	for index := range incarnations {
		incarnations[index] = reader.Uint64()
	}
	return incarnations
}

// ClientAddressKey is the header field in which a proxy states the HOST:PORT of its client, for logs and `steadykv top`.
const ClientAddressKey = "steadykv-client"

// RejectedCountKey is the header field in which a proxy states how many calls of the same client
// it has rejected before this one, for `steadykv top`. That is at most MaxRejectedCount.
const RejectedCountKey, MaxRejectedCount = "steadykv-rejected", 4096

// ProxyKey is a header field of every call from a proxy, which chooses its members itself.
// Its value says whether the proxy has a healthy member to which the call or stream may be redirected.
const ProxyKey, ProxyWithAlternative, ProxyWithoutAlternative = "steadykv-proxy", "redirect", "serve"

// ProxyOnSameMachine replaces ProxyWithAlternative for the member on the proxy's machine. The proxy shares that
// member's links, so it is redirected only while the member cannot answer.
const ProxyOnSameMachine = "local"

// LateAfterKey marks a copy of a write that is merely late at another member. Its value is the
// proxy's limit in microseconds. A member whose own writes take longer rejects the copy.
const LateAfterKey = "steadykv-late-after"

// AcceptsProofKey marks a login or a watch stream that a proxy makes for clientv3. The header field by which
// a member knows clientv3 would make it treat the proxy's whole connection as that client's.
const AcceptsProofKey = "steadykv-accepts-proof"

// WriteMethods lists the etcd methods that have a counterpart in ServiceName. A Txn must not be read-only.
var WriteMethods = [...]string{
	pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
	pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName,
}

// FormatWriteMethod returns the counterpart of one of WriteMethods.
func FormatWriteMethod(etcdMethod string) string {
	return "/" + ServiceName + "/" + path.Base(etcdMethod)
}

// Rejections of one copy.
var (
	// ErrUnknownSession means that the session was evicted, or that the cluster was restored.
	ErrUnknownSession = status.Error(codes.FailedPrecondition, "steadykv: unknown session")
	// ErrSlotReused means that the slot has a later write, or another one with the same sequence number.
	ErrSlotReused = status.Error(codes.FailedPrecondition, "steadykv: the slot of this request ID holds another write")
)

// ErrMalformedRequest is also the response of a release before 0.6.0 to an OpenRequest with a Proxy.
var ErrMalformedRequest = status.Error(codes.InvalidArgument, "steadykv: malformed request of "+ServiceName)

// IsRejection reports whether a member's error for a copy proves that the copy has no effect. A redirect
// does too. A member's other errors leave that unknown, as does any error that a gRPC library makes, whatever its code.
func IsRejection(code codes.Code) bool {
	switch code {
	case codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated, codes.ResourceExhausted,
		codes.FailedPrecondition, codes.OutOfRange, codes.Unimplemented, codes.DataLoss:
		return true
	default:
		return false
	}
}

// OpenRequest is the request of OpenMethod.
type OpenRequest struct {
	Secret    uint64
	SlotCount int
	Proxy     Proxy
}

// AppendOpenRequest appends the encoding of request.
func AppendOpenRequest(destination []byte, request OpenRequest) []byte {
	destination = binary.AppendUvarint(binary.LittleEndian.AppendUint64(destination, request.Secret), uint64(request.SlotCount))
	if request.Proxy.ID == 0 {
		return destination
	}
	return wire.AppendBool(binary.LittleEndian.AppendUint64(destination, request.Proxy.ID), request.Proxy.IsNewProcess)
}

// ReadOpenRequest reads the output of AppendOpenRequest, which must end the input.
func ReadOpenRequest(reader *wire.Reader) OpenRequest {
	request := OpenRequest{Secret: reader.Uint64(), SlotCount: checkSlotCount(reader, reader.Uvarint())}
	if reader.Remaining() > 0 {
		if request.Proxy = (Proxy{ID: reader.Uint64(), IsNewProcess: reader.Bool()}); request.Proxy.ID == 0 {
			reader.Fail("the ID of a proxy is 0")
		}
	}
	return request
}

func checkSlotCount(reader *wire.Reader, count uint64) int {
	if count < MinSessionSlots || count > MaxSessionSlots {
		reader.Fail("the slot count of a session is not from 8 to 4096")
	}
	return int(count)
}

// AppendOutcome starts a write response. If outcome is nil, the etcd response must follow.
func AppendOutcome(destination []byte, outcome error) []byte {
	converted := status.Convert(outcome)
	return append(append(destination, byte(converted.Code())), converted.Message()...)
}

// DecodeOutcome returns the etcd response or error in a write response.
func DecodeOutcome(data []byte) (response []byte, outcome error) {
	switch {
	case len(data) == 0:
		return nil, status.Error(codes.Internal, "steadykv: empty response to a write with a request ID")
	case data[0] == 0:
		return data[1:], nil
	}
	return nil, status.Error(codes.Code(data[0]), string(data[1:]))
}
