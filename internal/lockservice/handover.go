package lockservice

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Handover lets a member finish the wait of a Lock or Campaign whose credentials will expire. Only a member
// can continue a call beyond that. A proxy passes one as the first argument of a Method's handler.
type Handover interface {
	// GetHandoverTime returns the zero time if the caller's credentials last.
	GetHandoverTime() time.Time
	// CallMember sends request to the call's own method on a member, and returns the encoded response.
	CallMember(request []byte) ([]byte, error)
}

var (
	errHandoverDue = errors.New("steadykv: the call must continue on a member")
	// errHandedOver ends a call that has sent a member's response.
	errHandedOver = errors.New("steadykv: a member has answered the call")
)

// waitUntilHandover is waitForPredecessors, or returns errHandoverDue at c.handoverTime.
func (c lockCall) waitUntilHandover(name []byte, self contender) (keyState, error) {
	if c.handoverTime.IsZero() {
		return c.waitForPredecessors(name, self)
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	defer time.AfterFunc(time.Until(c.handoverTime), func() { cancel(errHandoverDue) }).Stop()
	c.ctx = ctx
	state, err := c.waitForPredecessors(name, self)
	if err != nil && !errors.Is(err, errSessionExpired) && errors.Is(context.Cause(ctx), errHandoverDue) {
		err = errHandoverDue
	}
	return state, err
}

// callMember repeats request with lease, so that the member takes over the key by the rules in claim.go.
func callMember(handover Handover, request, response lockMessage, lease int64) error {
	request.Set(request.Descriptor().Fields().ByName("lease"), protoreflect.ValueOfInt64(lease))
	encoded, err := proto.Marshal(request)
	if err == nil {
		encoded, err = handover.CallMember(encoded)
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, response)
}
