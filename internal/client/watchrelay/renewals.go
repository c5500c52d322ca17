package watchrelay

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
)

// maxPendingRenewals bounds the unanswered renewals of a stream.
const maxPendingRenewals = 1024

// ErrFinished ends a stream successfully: its client sends no more, and has all answers.
var ErrFinished = errors.New("all renewals are answered")

// Renewals is the Protocol of a keepalive stream. Each renewal gets one answer.
type Renewals struct {
	requestQueue
	send func(response []byte) error
	// pendingIDs has the lease of each unanswered renewal.
	pendingIDs []int64
	hasEOF     bool
}

// NewRenewals returns Renewals that pass the client's responses to send.
func NewRenewals(send func(response []byte) error) *Renewals { return &Renewals{send: send} }

// Restart repeats the unanswered renewals.
func (r *Renewals) Restart() {
	r.requests = nil
	for _, id := range r.pendingIDs {
		r.queueRequest(&pb.LeaseKeepAliveRequest{ID: id})
	}
}

// HandleRequest implements Protocol.
func (r *Renewals) HandleRequest(data []byte) (bool, error) {
	if len(r.pendingIDs) == maxPendingRenewals {
		return false, nil
	}
	var request pb.LeaseKeepAliveRequest
	if err := decodeMessage(data, &request); err != nil {
		return false, err
	}
	r.pendingIDs = append(r.pendingIDs, request.ID)
	r.queueRequest(&request)
	return true, nil
}

// HandleEOF records that the client sends no more. It returns ErrFinished if no renewal is pending.
func (r *Renewals) HandleEOF() error {
	r.hasEOF = true
	return r.checkFinished()
}

func (r *Renewals) checkFinished() error {
	if r.hasEOF && len(r.pendingIDs) == 0 {
		return ErrFinished
	}
	return nil
}

// HandleResponse implements Protocol.
func (r *Renewals) HandleResponse(data []byte) error {
	index := slices.Index(r.pendingIDs, int64(wire.FindField(data, leaseIDField).Varint))
	if index < 0 {
		return errUnexpectedResponse
	}
	r.pendingIDs = slices.Delete(r.pendingIDs, index, index+1)
	if err := r.send(data); err != nil {
		return err
	}
	return r.checkFinished()
}
