package replica

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
)

type queryRequest struct {
	id        uint64
	kind      queryKind
	leaseIDs  []int64
	authStamp auth.Stamp
	// carriers divides leaseIDs among the members whose clients renew them. It is empty if that is the sender.
	carriers []leaseCarrier
	change   *raft.Change
	scope    changeScope
	// deadline is sent only with a scope.
	deadline PeerDeadline
}

// leaseCarrier says that the next leaseCount renewals of a request came from clients of the member with id.
type leaseCarrier struct {
	id         uint64
	leaseCount int
}

// listCarriers returns the carriers of r, which the member with senderID has sent.
func (r *queryRequest) listCarriers(senderID uint64) []leaseCarrier {
	if len(r.carriers) == 0 {
		return []leaseCarrier{{senderID, len(r.leaseIDs)}}
	}
	return r.carriers
}

// takeCarrier returns the carrier of the next renewal, and removes that renewal from carriers.
func takeCarrier(carriers *[]leaseCarrier) uint64 {
	for (*carriers)[0].leaseCount == 0 {
		*carriers = (*carriers)[1:]
	}
	(*carriers)[0].leaseCount--
	return (*carriers)[0].id
}

type queryResponse struct {
	id uint64
	// index is at least every index that was committed when the request arrived.
	index     uint64
	responses []Response
	// rejection is the leader's reason to reject a membership change or a renewal.
	rejection error
}

// rejectionCauses is indexed by the cause byte of a response, so only appending to it is compatible.
var rejectionCauses = []error{
	raft.ErrInvalidChange, raft.ErrMemberExists, raft.ErrPeerURLExists, raft.ErrMemberNotFound,
	raft.ErrMemberNotLearner, raft.ErrLearnerNotReady, raft.ErrQuorumLoss, raft.ErrTooManyLearners, ErrAuthOutdated,
}

// remoteRejection is an error of the leader's core, with its text and cause.
type remoteRejection struct {
	cause error
	text  string
}

func (e *remoteRejection) Error() string { return e.text }
func (e *remoteRejection) Unwrap() error { return e.cause }

// appendQueryRequest appends the payload of a frameQuery:
//
//	ID uint64 | kind byte | lease count uvarint | lease IDs uint64 | raft.AppendChange, for queryChange |
//	auth stamp uvarint, optional for queryRenewLease from cluster version 4 |
//	optional after that: carrier count uvarint | count * (member ID uint64 | lease count uvarint)
//
// A queryChange has the term and the incarnation of its scope in place of two lease IDs. From cluster
// version 3, the incarnation and the nanoseconds of its deadline can follow as two more. A reader ignores further ones.
func appendQueryRequest(destination []byte, request queryRequest) []byte {
	if request.scope.term != 0 {
		request.leaseIDs = []int64{int64(request.scope.term), int64(request.scope.incarnation)}
		if request.deadline != (PeerDeadline{}) {
			request.leaseIDs = append(request.leaseIDs, int64(request.deadline.Incarnation), int64(request.deadline.Time))
		}
	}
	destination = append(binary.LittleEndian.AppendUint64(destination, request.id), byte(request.kind))
	destination = binary.AppendUvarint(destination, uint64(len(request.leaseIDs)))
	for _, id := range request.leaseIDs {
		destination = binary.LittleEndian.AppendUint64(destination, uint64(id))
	}
	if request.kind == queryChange {
		destination = raft.AppendChange(destination, *request.change)
	}
	if request.authStamp != auth.NoStamp || len(request.carriers) > 0 {
		destination = binary.AppendUvarint(destination, uint64(request.authStamp))
	}
	if len(request.carriers) > 0 {
		destination = binary.AppendUvarint(destination, uint64(len(request.carriers)))
	}
	for _, carrier := range request.carriers {
		destination = binary.AppendUvarint(binary.LittleEndian.AppendUint64(destination, carrier.id), uint64(carrier.leaseCount))
	}
	return destination
}

// readCarriers requires carriers of exactly leaseCount leases.
func readCarriers(reader *wire.Reader, leaseCount int) (carriers []leaseCarrier) {
	for range reader.Count() {
		carrier := leaseCarrier{reader.Uint64(), int(min(reader.Uvarint(), math.MaxInt32))}
		carriers, leaseCount = append(carriers, carrier), leaseCount-carrier.leaseCount
	}
	if leaseCount != 0 {
		reader.Fail("the carriers' lease counts differ from the number of leases")
	}
	return carriers
}

func decodeQueryRequest(payload []byte) (queryRequest, error) {
	reader := wire.NewReader(payload)
	request := queryRequest{id: reader.Uint64(), kind: queryKind(reader.Byte())}
	request.leaseIDs = make([]int64, reader.Count())
	for i := range request.leaseIDs {
		request.leaseIDs[i] = int64(reader.Uint64())
	}
	if request.kind > queryChange {
		reader.Fail("unknown query kind")
	}
	if request.kind == queryRenewLease && reader.Remaining() > 0 {
		request.authStamp = auth.Stamp(reader.Uvarint())
	}
	if request.kind == queryRenewLease && reader.Remaining() > 0 {
		request.carriers = readCarriers(reader, len(request.leaseIDs))
	}
	if request.kind == queryChange {
		change, err := raft.DecodeChange(reader.Raw(reader.Remaining()))
		if err != nil {
			return queryRequest{}, err
		}
		request.change = &change
		if len(request.leaseIDs) >= 2 {
			request.scope = changeScope{term: uint64(request.leaseIDs[0]), incarnation: uint64(request.leaseIDs[1])}
		}
		if len(request.leaseIDs) >= 4 {
			request.deadline = PeerDeadline{uint64(request.leaseIDs[2]), time.Duration(request.leaseIDs[3])}
		}
	}
	return request, reader.Finish()
}

// appendQueryResponse appends the payload of a frameResponse:
//
//	ID uint64 | index uvarint | count uvarint | count * (TTL varint | remaining nanoseconds varint) |
//	is rejected bool | if rejected: cause byte | text
func appendQueryResponse(destination []byte, response queryResponse) []byte {
	destination = binary.AppendUvarint(binary.LittleEndian.AppendUint64(destination, response.id), response.index)
	destination = binary.AppendUvarint(destination, uint64(len(response.responses)))
	for _, reply := range response.responses {
		destination = binary.AppendVarint(binary.AppendVarint(destination, reply.TTL), int64(reply.Remaining))
	}
	destination = wire.AppendBool(destination, response.rejection != nil)
	if response.rejection == nil {
		return destination
	}
	cause := slices.IndexFunc(rejectionCauses, func(cause error) bool { return errors.Is(response.rejection, cause) })
	return wire.AppendString(append(destination, byte(max(cause, 0))), response.rejection.Error())
}

func decodeQueryResponse(payload []byte) (queryResponse, error) {
	reader := wire.NewReader(payload)
	response := queryResponse{id: reader.Uint64(), index: reader.Uvarint()}
	response.responses = make([]Response, reader.Count())
	for i := range response.responses {
		response.responses[i] = Response{TTL: reader.Varint(), Remaining: time.Duration(reader.Varint())}
	}
	if reader.Bool() {
		if cause := int(reader.Byte()); cause < len(rejectionCauses) {
			response.rejection = &remoteRejection{rejectionCauses[cause], reader.Text()}
		} else {
			reader.Fail("unknown refusal cause")
		}
	}
	return response, reader.Finish()
}
