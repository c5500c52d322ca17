package api

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/node/member"
)

func TestOnlyCallsThatChangedNothingAreRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		// results are those of the handler. The last one recurs.
		results  []error
		expected error
	}{
		"stall ends":      {[]error{apierror.ErrRedirect, apierror.ErrRedirect, nil, io.EOF}, nil},
		"unknown outcome": {[]error{apierror.ErrRedirect, io.EOF, nil}, io.EOF},
		"stall continues": {[]error{apierror.ErrRedirect}, rpctypes.ErrGRPCTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, attemptCount := &Server{routes: new(routeMonitor), backend: newMemberBackend(nil, new(member.Member)), member: new(member.Member)}, 0
			s.routes.state.Store(new(routeState))
			handler := func(any, grpc.ServerStream) error {
				attemptCount++
				return test.results[min(attemptCount, len(test.results))-1]
			}
			c := call{server: s, ctx: t.Context(), method: &method{routing: routeToThisMember, stream: grpc.StreamDesc{Handler: handler}}}
			if err := c.route(); !errors.Is(err, test.expected) {
				t.Errorf("%s: route returned %v after %d attempts, expected %v", name, err, attemptCount, test.expected)
			}
		})
	}
}
