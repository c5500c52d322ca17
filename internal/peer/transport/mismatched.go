package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"
)

const (
	// maxMismatchedDials bounds MismatchedDials. Further ones are dropped, and their dialers repeat them.
	maxMismatchedDials = 64
	// maxDescriptionBytes bounds a MismatchedDial's Description. A longer one is omitted.
	maxDescriptionBytes = 64 << 10
	// queryDescription, as the acceptor ID of a query, selects Config.Describe.
	queryDescription = 1
	// dialerJoiner, as the dialer ID of that query, selects Config.DescribeToJoiner. Release 0.4.0 ignores it.
	dialerJoiner = 1
	// queryKeys selects the response in peer_keys.go.
	queryKeys = 2
	// dialPeriod is the time in which every peer that can reach this member dials it.
	dialPeriod = slowRedialInterval + maxRedialInterval
)

// MismatchedDial is a rejected connection from a member of another cluster, or from one that is deferred or that SetPeers did not list.
type MismatchedDial struct {
	ClusterID, DialerID uint64
	// ExpectedID is the member that the dialer expects at this address.
	ExpectedID uint64
	// Description is the result of a rejected dialer's Config.Describe, or nil.
	Description []byte
}

// sendDescription follows the rejection of a session with: description | checksum | end of the stream.
func (t *Transport) sendDescription(stream io.Writer) {
	if t.config.Describe != nil {
		// An acceptor that does not need it has closed the connection.
		_ = writeDescription(stream, t.config.Describe())
	}
}

// writeDescription does not append to the array of description, which concurrent dials share.
func writeDescription(stream io.Writer, description []byte) error {
	_, err := stream.Write(appendChecksum(slices.Clip(description), 0))
	return err
}

// RepeatDial makes the member at peerURL receive dial, which must be from another cluster than that member's, from its MismatchedDials.
func (t *Transport) RepeatDial(ctx context.Context, peerURL string, dial MismatchedDial) error {
	return t.newQueryDialer().dialURL(ctx, peerURL, func(socket *peerSocket, stream net.Conn) error {
		defer socket.Close()
		_, err := exchangeHandshake(stream, &handshakeRequest{purpose: purposeSession, clusterID: dial.ClusterID, from: dial.DialerID, to: dial.ExpectedID})
		if errors.As(err, new(Rejection)) {
			err = writeDescription(stream, dial.Description)
		}
		return err
	})
}

// receiveMismatchedDial reports a rejected session request, unless it has this transport's cluster ID, is not deferred, and rejection is permanent.
func (t *Transport) receiveMismatchedDial(stream io.Reader, request *handshakeRequest, rejection Rejection) {
	own := t.identity.Load()
	if request.purpose != purposeSession || own != nil && own.clusterID == request.clusterID && rejection != RejectionUnavailable && !t.IsDeferred(request.from) {
		return
	}
	if t.config.IgnoresDial != nil && t.config.IgnoresDial(request.clusterID, request.to) {
		return
	}
	received, _ := io.ReadAll(io.LimitReader(stream, maxDescriptionBytes))
	description, isValid := cutChecksum(received)
	if !isValid {
		description = nil
	}
	select {
	case t.mismatchedDials <- MismatchedDial{ClusterID: request.clusterID, DialerID: request.from, ExpectedID: request.to, Description: description}:
	default:
	}
}

// MismatchedDials delivers every dial before SetIdentity, and the mismatched ones after it.
func (t *Transport) MismatchedDials() <-chan MismatchedDial { return t.mismatchedDials }

// GetRemainingDialWait returns the time until this transport has listened for long enough to be dialed by every peer, or 0.
func (t *Transport) GetRemainingDialWait() time.Duration { return max(0, dialPeriod-t.getTime()) }

// WaitForDialingCluster returns the ID of a cluster that expects a member at this
// address, or 0 if none of its members dials in time. It must precede SetIdentity.
func (t *Transport) WaitForDialingCluster(ctx context.Context) uint64 {
	select {
	case dial := <-t.mismatchedDials:
		return dial.ClusterID
	case <-time.After(dialPeriod):
	case <-ctx.Done():
	}
	return 0
}
