package harness

import (
	"context"
	"math/rand/v2"

	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/requestid"
)

type bytesCodec struct{}

func (bytesCodec) Name() string                      { return "proto" }
func (bytesCodec) Marshal(value any) ([]byte, error) { return value.([]byte), nil }

func (bytesCodec) Unmarshal(data []byte, value any) error {
	*value.(*[]byte) = data
	return nil
}

// InvokeEncoded calls a unary method without converting its messages.
func InvokeEncoded(ctx context.Context, connection *grpc.ClientConn, method string, request []byte) (response []byte, err error) {
	err = connection.Invoke(ctx, method, request, &response, grpc.ForceCodec(bytesCodec{}), grpc.WaitForReady(true))
	return response, err
}

// OpenSession opens a session of request IDs, as a proxy does.
func OpenSession(ctx context.Context, connection *grpc.ClientConn, slotCount int) (requestid.Session, error) {
	request := requestid.AppendOpenRequest(nil, requestid.OpenRequest{Secret: rand.Uint64(), SlotCount: slotCount})
	response, err := InvokeEncoded(ctx, connection, requestid.OpenMethod, request)
	return requestid.ReadSession(wire.NewReader(response)), err
}
