package lockservice

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

type overloadedLockTokenClient struct{}

func (overloadedLockTokenClient) NeedsLockToken(context.Context) bool { return true }

func (overloadedLockTokenClient) CallMember(context.Context, string, proto.Message, proto.Message) error {
	return rpctypes.ErrGRPCRequestTooManyRequests
}

func TestRejectedLockTokenCallIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schema, err := newLockSchema()
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		call := lockCall{ctx: ctx, schema: schema, lockTokenClient: overloadedLockTokenClient{}, lockToken: new(schema.newMessage("Ticket")), hasEffect: true}
		if lockToken := call.requestLockToken([]byte(testLockName), contender{}, 1); lockToken != nil || ctx.Err() != nil {
			t.Errorf("ticket=%v and context error %v, expected no ticket before the timeout", lockToken, ctx.Err())
		}
		if _, err := call.waitWithLockToken(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("err=%v, expected %v", err, rpctypes.ErrGRPCInvalidAuthToken)
		}
	})
}
