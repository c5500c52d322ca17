package auth

import (
	"context"
	"crypto/hmac"
	"runtime"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/wire"
)

// maxVerifiedPasswords bounds Passwords.verified, which is emptied when it is full.
const maxVerifiedPasswords = 1 << 19

// Passwords hashes and verifies passwords on at most a quarter of the CPUs, so
// that many logins at once cannot starve consensus. It is safe for concurrent use.
type Passwords struct {
	cost  int
	slots *semaphore.Weighted

	// clientv3 authenticates again for every stream that it opens. verified
	// holds, by user, an HMAC of the last accepted password and its bcrypt
	// hash, so that only the first of those calls runs bcrypt.
	digestKey []byte
	mutex     sync.Mutex
	verified  map[string][]byte
}

// NewPasswords returns a Passwords whose new hashes have the given bcrypt cost.
// A cost below bcrypt's minimum selects its default.
func NewPasswords(cost int) *Passwords {
	return &Passwords{
		cost: cost, slots: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
		digestKey: GenerateKey(), verified: map[string][]byte{},
	}
}

// Hash returns the bcrypt hash of password.
func (p *Passwords) Hash(ctx context.Context, password string) ([]byte, error) {
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer p.slots.Release(1)
	hash, err := bcrypt.GenerateFromPassword([]byte(password), p.cost)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return hash, nil
}

// Verify returns ErrGRPCAuthFailed unless user is not nil and has password.
func (p *Passwords) Verify(ctx context.Context, user *User, password string) error {
	if user == nil || user.NoPassword || len(user.PasswordHash) == 0 {
		return rpctypes.ErrGRPCAuthFailed
	}
	digest := computeSignature(p.digestKey, wire.AppendString(wire.AppendBytes(nil, user.PasswordHash), password))
	p.mutex.Lock()
	isVerified := hmac.Equal(p.verified[user.Name], digest)
	p.mutex.Unlock()
	if isVerified {
		return nil
	}
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return status.FromContextError(err).Err()
	}
	defer p.slots.Release(1)
	if bcrypt.CompareHashAndPassword(user.PasswordHash, []byte(password)) != nil {
		return rpctypes.ErrGRPCAuthFailed
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.verified) >= maxVerifiedPasswords {
		clear(p.verified)
	}
	p.verified[user.Name] = digest
	return nil
}
