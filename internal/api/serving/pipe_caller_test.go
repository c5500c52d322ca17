package serving

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestCallOnThePipeHasTheDeadlineAndTheEndOfItsCaller(t *testing.T) {
	var pipe Pipe
	expected := time.Now().Add(time.Hour)
	callerCtx, cancel := context.WithDeadline(t.Context(), expected)
	defer cancel()
	outgoingCtx, unregister := pipe.registerCaller(callerCtx)
	fields, _ := metadata.FromOutgoingContext(outgoingCtx)
	handlerCtx := grpcserver.WithMetadata(t.Context(), grpcserver.NewMetadata(pipeCallerKey, fields.Get(pipeCallerKey)[0]))

	joined, _ := pipe.JoinCaller(handlerCtx)
	if deadline, _ := joined.Deadline(); !deadline.Equal(expected) || joined.Err() != nil {
		t.Errorf("deadline=%v err=%v, expected %v and no error", deadline, joined.Err(), expected)
	}
	cancel()
	if joined.Err() == nil {
		t.Error("the call outlasts its caller's context")
	}
	unregister()
	if late, _ := pipe.JoinCaller(handlerCtx); late.Err() == nil {
		t.Error("a call whose caller has returned has not ended")
	}
}
