package api

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// resumptionMargin is the lifetime that a token needs for its client to resume a stream's watches on another member.
const resumptionMargin = 30 * time.Second

// setPinTime must precede the registration of the stream.
func (c *call) setPinTime() {
	if !c.isWatch() || !c.isRetriedByClient() || !c.canDetectStaticToken() {
		return
	}
	if expiry := c.server.authorizer.tokens.GetStaticExpiry(serving.GetToken(c.ctx)); !expiry.IsZero() {
		c.pinTime = new(expiry.Add(-resumptionMargin))
	}
}

// canDetectStaticToken reports whether a JWT without a login proof indicates clientv3's Config.Token.
// Releases before 3.7 lack that field.
func (c *call) canDetectStaticToken() bool {
	switch grpcserver.GetMetadata(c.ctx).Get(rpctypes.MetadataClientAPIVersionKey) {
	case "3.2", "3.3", "3.4", "3.5", "3.6":
		return false
	}
	return true
}

// isPinned reports whether a move would end the stream's watches permanently, because its
// client cannot replace its JWT. Such a stream stays while this member can serve it.
func (c *call) isPinned() bool { return c.pinTime != nil && time.Now().After(*c.pinTime) }

// hasExpiredStaticToken reports whether no member would accept the stream again. Such a
// stream is relayed from a peer while this member cannot serve it.
func (c *call) hasExpiredStaticToken() bool {
	return c.pinTime != nil && time.Since(*c.pinTime) > resumptionMargin
}
