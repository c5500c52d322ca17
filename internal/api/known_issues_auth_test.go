package api

import (
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// staticReader is a member of two that applies no further entry.
type staticReader struct {
	Reader
	machine *state.Machine
}

func (r staticReader) Machine() *state.Machine { return r.machine }

func (staticReader) GetConfiguration() *raft.Configuration {
	return &raft.Configuration{Members: make([]raft.Member, 2)}
}

// Each synctest bubble has its own clock, so that of the frozen member stands still while its peer completes auth enable.
func TestFrozenMemberDoesNotRelyOnAConfirmationFromBeforeAuthEnable(t *testing.T) {
	knownbug.ExpectFailure(t, 1506, "needs no current auth state")
	machine := state.NewMachine(state.Config{})
	defer machine.Close()
	require.Value(machine.Apply(&raft.Entry{
		Index: 1, Term: 1, Type: raft.EntryConfiguration, Data: raft.AppendConfiguration(nil, &raft.Configuration{Version: version.Cluster4}),
	}, 0))
	newAuthorizer := func() *authorizer { return &authorizer{backend: &backend{reader: staticReader{machine: machine}}} }
	watch := &call{server: &Server{authorizer: newAuthorizer()}}
	synctest.Test(t, func(*testing.T) { watch.server.authorizer.authConfirmedAt.Store(new(time.Now())) })
	synctest.Test(t, func(t *testing.T) { require.NoError(t, newAuthorizer().waitForDisabledAuthToExpire(t.Context())) })
	var needsState, needsStateWithRunningClock bool
	synctest.Test(t, func(*testing.T) {
		needsState = watch.needsCurrentAuthState()
		time.Sleep(authEnableDelay)
		needsStateWithRunningClock = watch.needsCurrentAuthState()
	})
	if !needsStateWithRunningClock {
		t.Fatal("the confirmation outlasts authEnableDelay although the clock runs")
	}
	if !needsState {
		t.Error("after auth enable has returned, a new watch on the frozen member needs no current auth state")
	}
}
