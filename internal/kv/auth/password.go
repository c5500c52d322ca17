package auth

import (
	"context"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/processors"
)

// bcryptKeyBytes is the length after which bcrypt ignores the rest of a password.
const bcryptKeyBytes = 72

// Passwords hashes and verifies passwords on at most a quarter of the CPUs, so
// that many logins at once cannot starve consensus. It is safe for concurrent use.
type Passwords struct {
	cost            int
	queue           bcryptQueue
	comparisonCount atomic.Uint64

	// verified holds the digest of each user's last accepted password.
	digestKey []byte
	verified  digestTable
	guesses   guessTable

	mutex sync.Mutex
	// groups holds the calls of Verify in progress.
	groups map[groupKey]*loginGroup
}

// loginGroup lets the concurrent logins with one user and password take turns, so that they share one computation.
type loginGroup struct {
	callerCount int
	turn        chan struct{}
	// The holder of turn owns these fields.
	isCompared, isCorrect bool
}

// groupKey has a password's digest, and guessKey if the logins are throttled. The group of a connection has only that.
type groupKey struct {
	digest     string
	guessKey   guessKey
	connection netip.AddrPort
}

// NewPasswords returns a Passwords whose new hashes have the given bcrypt cost.
// A cost below bcrypt's minimum selects its default.
func NewPasswords(cost int) *Passwords {
	return &Passwords{
		cost: cost, queue: bcryptQueue{freeSlotCount: max(1, processors.GetSizingCount()/4)},
		digestKey: GenerateKey(), groups: map[groupKey]*loginGroup{},
	}
}

// GetComparisonCount returns the number of times that Verify has run bcrypt.
func (p *Passwords) GetComparisonCount() uint64 { return p.comparisonCount.Load() }

// Hash returns the bcrypt hash of password.
func (p *Passwords) Hash(ctx context.Context, password string) (hash []byte, err error) {
	var hashErr error
	err = p.queue.runInSlot(ctx, PriorityEstablished, netip.Addr{}, func() { hash, hashErr = bcrypt.GenerateFromPassword([]byte(password), p.cost) })
	if hashErr != nil {
		return nil, status.Error(codes.InvalidArgument, hashErr.Error())
	}
	return hash, err
}

func (u *User) hasPassword() bool { return u != nil && !u.NoPassword && len(u.PasswordHash) > 0 }

// canSucceed excludes the empty password, whose hash a user from etcd can have. bcrypt repeats a password and a NUL byte
// up to bcryptKeyBytes, so it takes any password with only NUL bytes in that range for the empty one.
func (l *Login) canSucceed() bool {
	return l.User.hasPassword() && strings.Trim(l.Password[:min(len(l.Password), bcryptKeyBytes)], "\x00") != ""
}

// Verify returns ErrGRPCAuthFailed unless login has a user and its password. AcceptRemembered must precede it.
func (p *Passwords) Verify(ctx context.Context, login Login) error {
	user, isThrottled := login.User, login.Priority == PriorityThrottled
	if !login.canSucceed() {
		return rpctypes.ErrGRPCAuthFailed
	}
	key := groupKey{digest: computePasswordDigest(p.digestKey, user, login.Password)}
	// The throttled logins of a connection take one position in the queue, so that other connections get their turns.
	var connectionGroup *loginGroup
	if isThrottled {
		connectionKey := groupKey{connection: login.Source}
		joined, callerCount := p.joinGroup(connectionKey)
		defer p.leaveGroup(connectionKey, joined)
		// A rejection is immediate, so it must not depend on the password.
		if callerCount > maxThrottledLogins {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		connectionGroup, key.guessKey = joined, login.getGuessKey()
	}
	group, _ := p.joinGroup(key)
	defer p.leaveGroup(key, group)
	compare := func() {
		p.comparisonCount.Add(1)
		group.isCompared, group.isCorrect = true, bcrypt.CompareHashAndPassword(user.PasswordHash, []byte(login.Password)) == nil
		if group.isCorrect {
			p.verified.setDigest(user.Name, key.digest)
		}
		p.closeGroup(key)
	}
	return group.runInTurn(ctx, func() (err error) {
		switch {
		case group.isCompared:
		case isThrottled:
			err = connectionGroup.runInTurn(ctx, func() error { return p.queue.runInSlot(ctx, login.Priority, login.getHost(), compare) })
		case p.verified.hasDigest(user.Name, key.digest):
			return nil
		default:
			err = p.queue.runInSlot(ctx, login.Priority, login.getHost(), compare)
		}
		if err == nil && !group.isCorrect {
			return rpctypes.ErrGRPCAuthFailed
		}
		return err
	})
}

func (g *loginGroup) runInTurn(ctx context.Context, run func() error) error {
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
		return run()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (p *Passwords) joinGroup(key groupKey) (group *loginGroup, callerCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.groups[key] == nil {
		p.groups[key] = &loginGroup{turn: make(chan struct{}, 1)}
	}
	group = p.groups[key]
	group.callerCount++
	return group, group.callerCount
}

// closeGroup keeps later callers from a finished computation, whose result they would get at once.
func (p *Passwords) closeGroup(key groupKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.groups, key)
}

func (p *Passwords) leaveGroup(key groupKey, group *loginGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	group.callerCount--
	if group.callerCount == 0 && p.groups[key] == group {
		delete(p.groups, key)
	}
}
