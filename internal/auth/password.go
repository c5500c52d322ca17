package auth

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Passwords hashes and verifies passwords on at most a quarter of the CPUs, so
// that many logins at once cannot starve consensus. It is safe for concurrent use.
type Passwords struct {
	cost            int
	queue           bcryptQueue
	comparisonCount atomic.Uint64

	// verified holds the digest of each user's last accepted password.
	digestKey []byte
	verified  digestTable

	mutex sync.Mutex
	// groups holds the calls of Verify in progress, by digest.
	groups map[string]*loginGroup
}

// loginGroup lets the concurrent logins with one user and password take turns, so that they share one computation.
type loginGroup struct {
	callerCount int
	turn        chan struct{}
}

// NewPasswords returns a Passwords whose new hashes have the given bcrypt cost.
// A cost below bcrypt's minimum selects its default.
func NewPasswords(cost int) *Passwords {
	return &Passwords{
		cost: cost, queue: bcryptQueue{freeSlotCount: max(1, runtime.GOMAXPROCS(0)/4)},
		digestKey: GenerateKey(), groups: map[string]*loginGroup{},
	}
}

// GetComparisonCount returns the number of times that Verify has run bcrypt.
func (p *Passwords) GetComparisonCount() uint64 { return p.comparisonCount.Load() }

// Hash returns the bcrypt hash of password.
func (p *Passwords) Hash(ctx context.Context, password string) (hash []byte, err error) {
	var hashErr error
	err = p.queue.runInSlot(ctx, PriorityEstablished, func() { hash, hashErr = bcrypt.GenerateFromPassword([]byte(password), p.cost) })
	if hashErr != nil {
		return nil, status.Error(codes.InvalidArgument, hashErr.Error())
	}
	return hash, err
}

func (u *User) hasPassword() bool { return u != nil && !u.NoPassword && len(u.PasswordHash) > 0 }

// Verify returns ErrGRPCAuthFailed unless user is not nil and has password.
func (p *Passwords) Verify(ctx context.Context, user *User, password string, priority Priority) error {
	if !user.hasPassword() {
		return rpctypes.ErrGRPCAuthFailed
	}
	digest := computePasswordDigest(p.digestKey, user, password)
	if p.verified.hasDigest(user.Name, digest) {
		return nil
	}
	group := p.joinGroup(digest)
	defer p.leaveGroup(digest, group)
	select {
	case group.turn <- struct{}{}:
		defer func() { <-group.turn }()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	if p.verified.hasDigest(user.Name, digest) {
		return nil
	}
	isCorrect := false
	if err := p.queue.runInSlot(ctx, priority, func() {
		p.comparisonCount.Add(1)
		isCorrect = bcrypt.CompareHashAndPassword(user.PasswordHash, []byte(password)) == nil
	}); err != nil {
		return err
	}
	if !isCorrect {
		return rpctypes.ErrGRPCAuthFailed
	}
	p.verified.setDigest(user.Name, digest)
	return nil
}

func (p *Passwords) joinGroup(digest string) *loginGroup {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.groups[digest] == nil {
		p.groups[digest] = &loginGroup{turn: make(chan struct{}, 1)}
	}
	p.groups[digest].callerCount++
	return p.groups[digest]
}

func (p *Passwords) leaveGroup(digest string, group *loginGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if group.callerCount--; group.callerCount == 0 {
		delete(p.groups, digest)
	}
}
