package auth

import (
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A remembered password is accepted at once, so any delay tells a caller that its guess was wrong, and it need not
// wait for bcrypt. After maxGuessCount different guesses, the right password therefore takes as long as a wrong one.
// That affects only logins of the same user from the same address. See journal/bugs/bug-217-password-guessing.md.

const (
	maxGuessCount = 10
	// guessWindow is the period at which all counts are cleared.
	guessWindow = time.Minute
	// maxGuessKeys bounds a guessTable. While it is full, every further caller without a token is throttled.
	maxGuessKeys = 1 << 17
	// maxThrottledLogins bounds the throttled logins that wait on one connection.
	maxThrottledLogins = 1024
	// hostPrefixBits is the length of the IPv6 prefix within which one host can choose addresses.
	hostPrefixBits = 64
)

// Login is one presentation of a password.
type Login struct {
	// User is nil if there is none with the presented name.
	User     *User
	Password string
	// IsProven is the result of Tokens.IsProven.
	IsProven bool
	Priority Priority
	// Source identifies the client's connection. It is invalid for every Unix socket.
	Source netip.AddrPort
}

// guessKey keeps clients with an earlier token apart from callers that have none.
type guessKey struct {
	name     string
	source   netip.Addr
	priority Priority
}

// getHost returns one address for all those that the client's host can choose.
func (l *Login) getHost() netip.Addr {
	source := l.Source.Addr().Unmap()
	if source.IsLoopback() {
		source = netip.IPv6Loopback()
	} else if source.Is6() {
		source = netip.PrefixFrom(source, hostPrefixBits).Masked().Addr()
	}
	return source
}

func (l *Login) getGuessKey() guessKey { return guessKey{l.User.Name, l.getHost(), l.Priority} }

// guessTable has hashes of the passwords that were presented in this window and were not remembered.
type guessTable struct {
	mutex       sync.Mutex
	seed        maphash.Seed
	windowStart time.Time
	guesses     map[guessKey][]uint64
}

// admitGuess reports whether the caller may learn isRemembered without bcrypt.
func (t *guessTable) admitGuess(key guessKey, digest string, isRemembered bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.windowStart) >= guessWindow {
		t.seed, t.windowStart, t.guesses = maphash.MakeSeed(), time.Now(), map[guessKey][]uint64{}
	}
	guesses, isKnown := t.guesses[key]
	if !isKnown && len(t.guesses) >= maxGuessKeys {
		return key.priority == PriorityEstablished
	}
	if len(guesses) >= maxGuessCount {
		return false
	}
	// Clients that repeat an old password make one guess.
	if guess := maphash.String(t.seed, digest); !isRemembered && !slices.Contains(guesses, guess) {
		t.guesses[key] = append(guesses, guess)
	}
	return true
}

// AcceptRemembered reports whether login succeeds without bcrypt. Otherwise the caller passes it to Verify.
// Its Priority becomes PriorityThrottled after too many guesses.
func (p *Passwords) AcceptRemembered(login *Login) bool {
	if !login.canSucceed() {
		return false
	}
	digest := computePasswordDigest(p.digestKey, login.User, login.Password)
	isRemembered := p.verified.hasDigest(login.User.Name, digest) || login.IsProven
	if !p.guesses.admitGuess(login.getGuessKey(), digest, isRemembered) {
		login.Priority = PriorityThrottled
		return false
	}
	return isRemembered
}
