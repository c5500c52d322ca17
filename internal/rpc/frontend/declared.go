package frontend

// The operator declares that all clientv3s of a port have other endpoints. A drain sends each of them
// a GOAWAY and closes that listener, so they need no census, endpoint check, hold or trial.

// DeclareFailoverPort selects the declared listeners. A port of 0 selects none.
func (f *Frontend) DeclareFailoverPort(port int) { f.failoverPort.Store(int64(port)) }

func (l *listener) isDeclared() bool {
	return l != nil && l.port != 0 && int64(l.port) == l.frontend.failoverPort.Load()
}

// IsDeclared reports whether the client uses a declared listener.
func (c *Connection) IsDeclared() bool { return c.listener.isDeclared() }

// closeDeclaredListeners returns the function that opens them again.
func (f *Frontend) closeDeclaredListeners() (reopen func()) {
	var reopeners []func()
	for _, l := range f.listeners {
		if l.isDeclared() {
			reopeners = append(reopeners, l.refuseConnections(false))
		}
	}
	return func() {
		for _, reopenListener := range reopeners {
			reopenListener()
		}
	}
}
