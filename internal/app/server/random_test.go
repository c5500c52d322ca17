package server

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"steadykv.example/steadykv/internal/testing/require"
)

const (
	maxMessageDepth = 6
	streamDuration  = 10 * time.Millisecond
)

// listMethods returns the methods of etcd's services, except those in excluded.
func listMethods(excluded ...protoreflect.Name) (methods []protoreflect.MethodDescriptor) {
	services := (&pb.RangeRequest{}).ProtoReflect().Descriptor().ParentFile().Services()
	for i := range services.Len() {
		for j := range services.Get(i).Methods().Len() {
			if method := services.Get(i).Methods().Get(j); !slices.Contains(excluded, method.Name()) {
				methods = append(methods, method)
			}
		}
	}
	return methods
}

// generateMessage sets a random subset of the fields of descriptor to boundary values.
func generateMessage(random *rand.Rand, descriptor protoreflect.MessageDescriptor, depth int) *dynamicpb.Message {
	message := dynamicpb.NewMessage(descriptor)
	for _, index := range random.Perm(descriptor.Fields().Len()) {
		switch field := descriptor.Fields().Get(index); {
		case depth > maxMessageDepth || field.Name() != "key" && random.IntN(2) == 0:
		case field.IsList():
			for range random.IntN(3) {
				message.Mutable(field).List().Append(generateValue(random, field, depth))
			}
		default:
			message.Set(field, generateValue(random, field, depth))
		}
	}
	return message
}

func generateValue(random *rand.Rand, field protoreflect.FieldDescriptor, depth int) protoreflect.Value {
	integers := []int64{0, 1, 1, 2, 3, 4, 7, 256, -1, math.MaxInt32, math.MaxInt64, math.MinInt64}
	texts := []string{"", "\x00", "a", "a", "b", "c", "root", "\u00ff"}
	integer, text := integers[random.IntN(len(integers))], texts[random.IntN(len(texts))]
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(generateMessage(random, field.Message(), depth+1))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(random.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(integer))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(text)
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte(text))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(uint64(integer))
	default:
		return protoreflect.ValueOfInt64(integer)
	}
}

// sendRandomRequest returns the error that ends one call of method.
func sendRandomRequest(ctx context.Context, conn *grpc.ClientConn, random *rand.Rand, method protoreflect.MethodDescriptor) error {
	requestCount := 1
	if method.IsStreamingClient() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, streamDuration)
		defer cancel()
		requestCount = 8
	}
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(ctx, description, "/"+string(method.Parent().FullName())+"/"+string(method.Name()))
	for range requestCount {
		// RecvMsg reports a failure of SendMsg.
		if request := generateMessage(random, method.Input(), 0); err == nil {
			_ = stream.SendMsg(request)
		}
	}
	if err == nil && !method.IsStreamingClient() {
		err = stream.CloseSend()
	}
	for err == nil {
		err = stream.RecvMsg(dynamicpb.NewMessage(method.Output()))
	}
	return err
}

// A command that no member can apply would make all of them discard their data.
func TestRandomRequestsDoNotStopAMember(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 3, nil)
	m, ctx, random := members[0], newContext(t), rand.New(rand.NewPCG(1, 2))
	m.start()
	waitUntil(t, "the member is forming", func() bool { return m.getStatus().Phase == "forming" })
	conn := m.dial()
	for _, method := range listMethods() {
		// Most calls wait until their deadline.
		callCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		if err := sendRandomRequest(callCtx, conn, random, method); status.Code(err) == codes.Internal {
			t.Errorf("%s on a forming member: %v", method.Name(), err)
		}
		cancel()
	}
	startMembers(members[1:])
	m.waitReady()
	// These two calls would make most later ones fail early.
	methods := listMethods("Alarm", "AuthEnable")
	txn := methods[slices.IndexFunc(methods, func(method protoreflect.MethodDescriptor) bool { return method.Name() == "Txn" })]
	successCount := 0
	for range 20 {
		// The timeout detects a call that hangs, and does not limit the duration of all rounds.
		ctx := newContext(t)
		for _, method := range slices.Concat(methods, slices.Repeat([]protoreflect.MethodDescriptor{txn}, 30)) {
			switch err := sendRandomRequest(ctx, conn, random, method); {
			case errors.Is(err, io.EOF):
				successCount++
			case status.Code(err) == codes.Internal, status.Code(err) == codes.Unavailable && !method.IsStreamingClient(), ctx.Err() != nil:
				t.Fatalf("%s: %v", method.Name(), err)
			}
		}
	}
	if successCount < 300 {
		t.Errorf("%d calls succeeded, expected at least 300", successCount)
	}
	for _, m := range members {
		assertError(t, "result of Run", m.stop(), nil)
	}
	for _, m := range startMembers(members) {
		require.Value(newClient(m).Put(newContext(t), "a", "1"))
		if timestamp := m.getCounter("steadykv_last_repair_timestamp_seconds"); timestamp != 0 {
			t.Errorf("%s discarded its data at %v", m.name, timestamp)
		}
	}
}
