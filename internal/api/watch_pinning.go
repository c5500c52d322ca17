package api

import (
	"time"

	"steadykv/internal/serving"
)

// resumptionMargin is the lifetime that a token needs for its client to resume a stream's watches on another member.
const resumptionMargin = 30 * time.Second

// setPinTime must precede the registration of the stream.
func (c *call) setPinTime() {
	if !c.isWatch() || !c.isRetriedByClient() {
		return
	}
	if expiry := c.server.authorizer.tokens.GetStaticExpiry(serving.GetToken(c.ctx)); !expiry.IsZero() {
		c.pinTime = new(expiry.Add(-resumptionMargin))
	}
}

// isPinned reports whether a move would end the stream's watches permanently, because its
// client cannot replace its JWT. Such a stream stays while this member can serve it.
func (c *call) isPinned() bool { return c.pinTime != nil && time.Now().After(*c.pinTime) }
