package watchrelay

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
)

// maxPendingRenewals bounds the unanswered renewals of a stream.
const maxPendingRenewals = 1024

// ErrFinished ends a stream successfully: its client sends no more, and has all responses.
var ErrFinished = errors.New("all renewals are answered")

// Renewals is the Protocol of a keepalive stream. Each renewal gets one response.
type Renewals struct {
	requestQueue
	send func(response []byte) error
	// pending has an element for each request to the upstream. Together they stand for pendingCount renewals of the client.
	pending      []pendingRenewal
	pendingCount int
	hasEOF       bool
}

// pendingRenewal is count consecutive renewals of one lease.
type pendingRenewal struct {
	leaseID int64
	count   int
}

// NewRenewals returns Renewals that pass the client's responses to send.
func NewRenewals(send func(response []byte) error) *Renewals { return &Renewals{send: send} }

// Restart repeats the unanswered renewals. clientv3 adds one every 500 ms of an outage, so one
// request replaces consecutive ones of a lease. It is later than all of them, and so answers them all.
func (r *Renewals) Restart() {
	previous := r.pending
	r.requests, r.pending = nil, nil
	for _, renewal := range previous {
		if last := len(r.pending) - 1; last >= 0 && r.pending[last].leaseID == renewal.leaseID {
			r.pending[last].count += renewal.count
			continue
		}
		r.pending = append(r.pending, renewal)
		r.queueRequest(&pb.LeaseKeepAliveRequest{ID: renewal.leaseID})
	}
}

// HandleRequest implements Protocol.
func (r *Renewals) HandleRequest(data []byte) (bool, error) {
	if r.pendingCount == maxPendingRenewals {
		return false, nil
	}
	var request pb.LeaseKeepAliveRequest
	if err := decodeMessage(data, &request); err != nil {
		return false, err
	}
	r.pending = append(r.pending, pendingRenewal{request.ID, 1})
	r.pendingCount++
	r.queueRequest(&request)
	return true, nil
}

// HandleEOF records that the client sends no more. It returns ErrFinished if no renewal is pending.
func (r *Renewals) HandleEOF() error {
	r.hasEOF = true
	return r.checkFinished()
}

func (r *Renewals) checkFinished() error {
	if r.hasEOF && r.pendingCount == 0 {
		return ErrFinished
	}
	return nil
}

// HandleResponse implements Protocol.
func (r *Renewals) HandleResponse(data []byte) error {
	leaseID := int64(wire.FindField(data, leaseIDField).Varint)
	index := slices.IndexFunc(r.pending, func(renewal pendingRenewal) bool { return renewal.leaseID == leaseID })
	if index < 0 {
		return errUnexpectedResponse
	}
	count := r.pending[index].count
	r.pending, r.pendingCount = slices.Delete(r.pending, index, index+1), r.pendingCount-count
	for range count {
		if err := r.send(data); err != nil {
			return err
		}
	}
	return r.checkFinished()
}
