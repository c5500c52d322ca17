package replica

import (
	"errors"

	"steadykv.example/steadykv/internal/kv/auth"
)

// ErrAuthOutdated is the leader's rejection of a renewal whose permission check may have missed an auth change.
var ErrAuthOutdated = errors.New("the renewal was checked with an outdated auth state")

// isAuthOutdated reports whether a committed entry can have taken away access that the state with stamp gave.
func (l *leaderRole) isAuthOutdated(stamp auth.Stamp) bool {
	return stamp != auth.NoStamp && (l.applier.GetAuthCommandIndex() > l.applied.Index || !l.config.Machine.Auth().UpholdsChecks(stamp))
}

// ReadAuth calls done once the state machine has every auth change that was acknowledged before
// this call. Unlike Read, it does not wait for other entries, of which one can take seconds.
func (r *Replica) ReadAuth(done func(Response, error)) {
	r.inbox.submitQuery(query{kind: queryAuthRead, done: done})
}
