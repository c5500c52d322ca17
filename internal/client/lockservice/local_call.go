package lockservice

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// findWriteMethod returns false unless fullMethodName is a method of the Lock or Election service that may write.
func findWriteMethod(fullMethodName string) (lockMethod, bool) {
	serviceName, name, _ := strings.Cut(strings.TrimPrefix(fullMethodName, "/"), "/")
	index := slices.IndexFunc(lockMethods, func(m lockMethod) bool {
		return m.name == name && m.serviceName == serviceName && m.request != "LeaderRequest"
	})
	if index < 0 {
		return lockMethod{}, false
	}
	return lockMethods[index], true
}

// IsWriteMethod reports whether Service.CallLocally takes fullMethodName.
func IsWriteMethod(fullMethodName string) bool {
	_, isFound := findWriteMethod(fullMethodName)
	return isFound
}

// CallLocally runs a call on the caller's goroutine, and returns a status error. response is a message of etcd's own package.
func (s *Service) CallLocally(ctx context.Context, fullMethodName string, encodedRequest []byte, response proto.Message) error {
	m, _ := findWriteMethod(fullMethodName)
	request := s.schema.newMessage(m.request)
	if err := proto.Unmarshal(encodedRequest, request); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	err := s.serveCall(ctx, m, request, func(result lockMessage) error {
		encoded, err := proto.Marshal(result)
		if err != nil {
			return err
		}
		return proto.Unmarshal(encoded, response)
	})
	return status.Convert(err).Err()
}

// serveCall passes each response to send. ctx is that of the calls that it makes.
func (s *Service) serveCall(ctx context.Context, m lockMethod, request lockMessage, send func(lockMessage) error) error {
	return convertError(m.serve(lockCall{
		ctx: ctx, conn: s.conn, schema: s.schema, deletionSlots: s.deletionSlots, pendingDeletions: s.PendingDeletions,
		lockTokenAuthority: s.LockTokenAuthority, lockTokenClient: s.LockTokenClient,
		send: func(values ...protoreflect.Value) error { return send(s.schema.newMessage(m.response, values...)) },
	}, request))
}
