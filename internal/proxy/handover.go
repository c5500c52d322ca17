package proxy

import (
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/grpc"

	"steadykv/internal/serving"
	"steadykv/internal/upstream"
)

// GetHandoverTime implements lockservice.Handover. Half of a JWT's remaining life is the margin for the members' clocks.
func (c *call) GetHandoverTime() time.Time {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimPrefix(serving.GetToken(c.Context()), "Bearer "), &claims); err != nil || claims.ExpiresAt == nil {
		return time.Time{}
	}
	return time.Now().Add(time.Until(claims.ExpiresAt.Time) / 2)
}

// CallMember implements lockservice.Handover.
func (c *call) CallMember(request []byte) ([]byte, error) {
	var response upstream.Encoded
	err := c.followRoutes(c.Context(), func(route *upstream.Route) (canMove bool, _ error) {
		// The silence of a stream with ClientStreams does not count against its member.
		stream, err := route.NewStream(route.Context(), &grpc.StreamDesc{ClientStreams: true}, c.method.fullName)
		if err != nil {
			return true, err
		}
		// RecvMsg reports the failures of both.
		_, _ = stream.SendMsg(&upstream.Encoded{Data: request}), stream.CloseSend()
		return true, stream.RecvMsg(&response)
	})
	return response.Data, err
}
