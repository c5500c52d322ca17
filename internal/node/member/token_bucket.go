package member

import "time"

// tokenBucket is one member's view of a rate of the whole cluster. The member takes tokens for its own
// requests before it admits them, and for those of other members once it has applied them, which may
// cause a debt. rate.Limiter cannot bound that debt. The caller serializes all calls.
type tokenBucket struct {
	tokensPerSecond, capacity, maxDebt float64
	tokens                             float64
	updatedAt                          time.Duration
}

func newTokenBucket(tokensPerSecond, capacity, maxDebt float64) tokenBucket {
	return tokenBucket{tokensPerSecond: tokensPerSecond, capacity: capacity, maxDebt: maxDebt, tokens: capacity}
}

// getTokens is negative during a debt.
func (b *tokenBucket) getTokens(now time.Duration) float64 {
	if now > b.updatedAt {
		b.tokens, b.updatedAt = min(b.tokens+b.tokensPerSecond*(now-b.updatedAt).Seconds(), b.capacity), now
	}
	return b.tokens
}

// takeTokens returns tokens to the bucket if tokenCount is negative.
func (b *tokenBucket) takeTokens(now time.Duration, tokenCount float64) {
	b.tokens = min(max(b.getTokens(now)-tokenCount, -b.maxDebt), b.capacity)
}
