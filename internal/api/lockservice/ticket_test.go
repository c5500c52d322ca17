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

type overloadedTicketClient struct{}

func (overloadedTicketClient) NeedsTicket(context.Context) bool { return true }

func (overloadedTicketClient) CallMember(context.Context, string, proto.Message, proto.Message) error {
	return rpctypes.ErrGRPCRequestTooManyRequests
}

func TestRefusedTicketCallIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schema, err := newLockSchema()
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		call := lockCall{ctx: ctx, schema: schema, ticketClient: overloadedTicketClient{}, ticket: new(schema.newMessage("Ticket")), hasEffect: true}
		if ticket := call.requestTicket([]byte(testLockName), contender{}, 1); ticket != nil || ctx.Err() != nil {
			t.Errorf("ticket=%v and context error %v, expected no ticket before the timeout", ticket, ctx.Err())
		}
		if _, err := call.waitWithTicket(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("err=%v, expected %v", err, rpctypes.ErrGRPCInvalidAuthToken)
		}
	})
}
