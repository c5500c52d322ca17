package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/reuseport"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// maxUnlistedPeers bounds the links to members that are not in SetPeers.
	maxUnlistedPeers = 64
	// rejectionLogInterval limits the log lines that other hosts can cause.
	rejectionLogInterval = 5 * time.Second
)

type identity struct {
	id, clusterID uint64
	handler       Handler
}

// Transport is one member's end of all peer links. It is safe for concurrent use.
type Transport struct {
	config     Config
	logger     *slog.Logger
	logLimiter rate.Sometimes
	metrics    *metrics
	shaper     *shaper
	resolver   *hostResolver
	peerKeys   *peerKeys
	startTime  time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup
	listeners  []net.Listener
	udpSockets []*udpSocket
	receivers  []*receiver
	identity   atomic.Pointer[identity]

	hasCreatedLink atomic.Bool
	dialerSockets  dialerSockets
	queriedURLs    queriedURLs

	mismatchedDials chan MismatchedDial
	tunnelPackets   chan tunnelPacket

	// mutex is never held while another lock is taken, except the shaper's and that of peerKeys.
	mutex            sync.RWMutex
	peerURLs         map[uint64][]string
	removed          map[uint64]bool
	deferred         []uint64
	unlinked, sparse []uint64
	links            map[uint64]*link
	sessions         map[uint64]*session // by local token
	services         map[Service]*serviceListener
}

// New binds the listeners of config and starts accepting connections.
func New(config Config) (*Transport, error) {
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, DefaultMaxQueuedBytes)
	t := &Transport{
		config:     config,
		logger:     cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		logLimiter: rate.Sometimes{Interval: rejectionLogInterval},
		startTime:  time.Now(),
		resolver:   newHostResolver(),
		listeners:  slices.Clone(config.Listeners),
		links:      map[uint64]*link{},
		sessions:   map[uint64]*session{},
		services:   map[Service]*serviceListener{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.shaper = &shaper{ctx: t.ctx}
	t.peerKeys = newPeerKeys(t)
	t.mismatchedDials = make(chan MismatchedDial, maxMismatchedDials)
	t.tunnelPackets = make(chan tunnelPacket, maxTunnelPackets)
	t.tasks.Go(t.runTunnel)
	serverTLS := slices.Repeat([]*tls.Config{config.ServerTLS}, len(t.listeners))
	for _, listenURL := range config.ListenURLs {
		listener, listenerTLS, err := listenTCP(listenURL, config.ServerTLS, config.ReusesPorts)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.listeners, serverTLS = append(t.listeners, listener), append(serverTLS, listenerTLS)
	}
	for _, listener := range t.listeners {
		if config.DisableUDP {
			break
		}
		if socket, err := listenUDP(getAddress(listener.Addr())); err != nil {
			t.logger.Warn("cannot bind the peer port for UDP", "error", err)
		} else {
			t.udpSockets = append(t.udpSockets, socket)
		}
	}
	t.metrics = newMetrics(config.Registerer)
	if config.ID != 0 {
		t.SetIdentity(config.ID, config.ClusterID, config.Handler)
	}
	for _, socket := range t.udpSockets {
		t.receivers = append(t.receivers, &receiver{transport: t, socket: socket, reader: newPacketReader()})
	}
	for _, r := range t.receivers {
		t.tasks.Go(r.run)
	}
	for index, listener := range t.listeners {
		t.tasks.Go(func() { t.runAcceptor(listener, serverTLS[index]) })
	}
	return t, nil
}

// listenTCP binds listenURL, and returns serverTLS if its scheme is https.
func listenTCP(listenURL string, serverTLS *tls.Config, reusesPort bool) (net.Listener, *tls.Config, error) {
	parsed, err := parsePeerURL(listenURL)
	if err != nil {
		return nil, nil, err
	}
	if parsed.Scheme == "http" {
		serverTLS = nil
	} else if serverTLS == nil {
		return nil, nil, fmt.Errorf("peer listen URL %q uses https, but no peer certificate is configured", listenURL)
	}
	var config net.ListenConfig
	if reusesPort {
		config.Control = reuseport.Enable
	}
	// The transport reads and sets TCP options, of which an MPTCP socket supports only some.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", parsed.Host)
	return listener, serverTLS, err
}

// getTime returns the monotonic time that channels use.
func (t *Transport) getTime() time.Duration { return time.Since(t.startTime) }

// Addresses returns the bound TCP addresses: those of Config.Listeners, then
// those of Config.ListenURLs.
func (t *Transport) Addresses() []net.Addr {
	var addresses []net.Addr
	for _, listener := range t.listeners {
		addresses = append(addresses, listener.Addr())
	}
	return addresses
}

// SetIdentity starts sessions in a transport that was created without an ID.
// Only the first identity takes effect.
func (t *Transport) SetIdentity(id, clusterID uint64, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.identity.CompareAndSwap(nil, &identity{id: id, clusterID: clusterID, handler: handler})
	t.updateLinks()
}

// SetPeers replaces the peer URLs by member ID. It does not block, and ignores
// the local ID. A member of the same cluster that is not listed may still
// connect, so that a member with an outdated configuration hears its leader.
func (t *Transport) SetPeers(peerURLs map[uint64][]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peerURLs = map[uint64][]string{}
	for peer, urls := range peerURLs {
		if len(urls) > 0 {
			t.peerURLs[peer] = slices.Clone(urls)
		}
	}
	t.updateLinks()
}

// SetRemoved replaces the IDs of removed members. Their sessions end, and their
// connections are rejected with RejectionRemoved.
func (t *Transport) SetRemoved(ids []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removed = map[uint64]bool{}
	for _, id := range ids {
		t.removed[id] = true
	}
	t.updateLinks()
}

// SetDeferred replaces the IDs of the members with which no session starts. They are not dialed,
// and their dials go to MismatchedDials. A call after SetIdentity must not add an ID.
func (t *Transport) SetDeferred(ids []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deferred = slices.Clone(ids)
	t.updateLinks()
}

// SetTopology replaces two lists of peers. This member dials unlinkedIDs only for a service, and ends the sessions that it has maintained.
// They may still connect, because their configuration can be newer. With sparseIDs it exchanges datagrams only about once per keepaliveInterval.
func (t *Transport) SetTopology(unlinkedIDs, sparseIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlinked, t.sparse = slices.Clone(unlinkedIDs), slices.Clone(sparseIDs)
	t.updateLinks()
}

// AdmitDeferred removes id from the IDs of SetDeferred.
func (t *Transport) AdmitDeferred(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deferred = slices.DeleteFunc(t.deferred, func(deferredID uint64) bool { return deferredID == id })
	t.updateLinks()
}

// IsDeferred reports whether id is among the IDs of SetDeferred.
func (t *Transport) IsDeferred(id uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Contains(t.deferred, id)
}

// HasCreatedLink is false while no message can have reached any peer.
func (t *Transport) HasCreatedLink() bool { return t.hasCreatedLink.Load() }

// updateLinks applies peerURLs, removed, deferred and unlinked. It requires t.mutex.
func (t *Transport) updateLinks() {
	identity := t.identity.Load()
	if identity == nil || t.ctx.Err() != nil {
		return
	}
	linkedURLs := maps.Clone(t.peerURLs)
	for _, peer := range t.unlinked {
		delete(linkedURLs, peer)
	}
	t.peerKeys.setPeers(linkedURLs, identity.id)
	for peer, l := range t.links {
		if t.peerURLs[peer] == nil {
			l.urls.Store(nil)
		}
		if t.removed[peer] || l.urls.Load() != nil && !l.isUnlinked.Load() && slices.Contains(t.unlinked, peer) {
			t.deleteLink(l)
		}
	}
	for peer, urls := range linkedURLs {
		if peer != identity.id && !t.removed[peer] && !slices.Contains(t.deferred, peer) {
			l := t.ensureLink(peer)
			l.urls.Store(&urls)
			l.isUnlinked.Store(false)
			l.isSparse.Store(slices.Contains(t.sparse, peer))
			wait.Notify(l.wake)
		}
	}
}

// ensureLink requires t.mutex, an identity and an open transport.
func (t *Transport) ensureLink(peer uint64) *link {
	t.hasCreatedLink.Store(true)
	l := t.links[peer]
	if l == nil {
		l = &link{
			transport: t,
			peer:      peer,
			handler:   t.identity.Load().handler,
			logger:    t.logger.With("peer", formatID(peer)),
			metrics:   t.metrics.createLinkMetrics(peer),
			wake:      make(chan struct{}, 1),
		}
		l.ctx, l.cancel = context.WithCancel(t.ctx)
		t.links[peer] = l
		t.tasks.Go(l.run)
	}
	return l
}

// deleteLink requires t.mutex.
func (t *Transport) deleteLink(l *link) {
	l.cancel()
	delete(t.links, l.peer)
	t.metrics.deleteLinkMetrics(l.peer)
}

func (t *Transport) getLink(peer uint64) *link {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.links[peer]
}

func (t *Transport) registerSession(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions[s.decoder.token] = s
}

// unregisterSession also forgets an unlisted peer that has gone unresponsive.
func (t *Transport) unregisterSession(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sessions, s.decoder.token)
	if l := s.link; t.links[l.peer] == l && l.urls.Load() == nil && l.getSession() == nil {
		t.deleteLink(l)
	}
}

func (t *Transport) findSession(token uint64) *session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sessions[token]
}

// Send queues one message, the concatenation of parts, on the sequenced channel.
// Delivery is reliable and ordered while the session lasts. Send does not
// block. It returns false if there is no session, the queue is full, or the
// message is empty or exceeds MaxMessageBytes. It does not retain parts.
func (t *Transport) Send(to uint64, parts ...[]byte) bool {
	l := t.getLink(to)
	if l == nil {
		return false
	}
	if s := l.getSession(); s != nil && s.send(parts) {
		return true
	}
	l.metrics.sentFailures.Inc()
	return false
}

// DiscardUnsent drops the sequenced messages to peer whose transmission has not
// begun, so that later messages do not wait behind them.
func (t *Transport) DiscardUnsent(peer uint64) { t.updateChannel(peer, (*channel).discardUnsent) }

// HasPartialProgress reports whether peer has just acknowledged a part of a sequenced message.
func (t *Transport) HasPartialProgress(peer uint64) (hasProgress bool) {
	t.updateChannel(peer, func(c *channel) { hasProgress = t.getTime() < c.partialProgressUntil })
	return hasProgress
}

// HasPartialReceipt reports whether a part of an incomplete sequenced message has just arrived from peer.
func (t *Transport) HasPartialReceipt(peer uint64) bool {
	if l := t.getLink(peer); l != nil {
		if s := l.getSession(); s != nil {
			return t.getTime() < time.Duration(s.partialReceiptUntil.Load())
		}
	}
	return false
}

// SetCPUCongested reports whether goroutines queue for a processor at either end of
// the link to peer. It applies to the current session, so the caller repeats it.
func (t *Transport) SetCPUCongested(peer uint64, isCongested bool) {
	t.updateChannel(peer, func(c *channel) { c.detector.isCPUCongested = isCongested })
}

func (t *Transport) updateChannel(peer uint64, update func(*channel)) {
	if l := t.getLink(peer); l != nil {
		if s := l.getSession(); s != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			update(s.channel)
		}
	}
}

// SendDatagram sends up to MaxDatagramBytes unreliably, never behind sequenced
// data. The peer may receive it twice. It does not block or retain message.
func (t *Transport) SendDatagram(to uint64, message []byte) {
	if l := t.getLink(to); l != nil {
		if s := l.getSession(); s == nil || len(message) > MaxDatagramBytes || !s.sendDatagram(message) {
			l.metrics.sentFailures.Inc()
		}
	}
}

// GetLinkStats describes the link to peer.
func (t *Transport) GetLinkStats(peer uint64) LinkStats {
	if l := t.getLink(peer); l != nil {
		if s := l.getSession(); s != nil {
			stats, _ := s.getStats()
			return stats
		}
	}
	return LinkStats{Mode: ModeDown}
}

// Close ends all sessions and connections. No Handler call follows its return.
func (t *Transport) Close() error {
	var err error
	t.mutex.Lock()
	wasOpen := t.ctx.Err() == nil
	t.cancel()
	t.mutex.Unlock()
	// Closing a UDP socket waits for the packets being handled, which may need t.mutex.
	if wasOpen {
		for _, listener := range t.listeners {
			err = errors.Join(err, listener.Close())
		}
		for _, socket := range t.udpSockets {
			err = errors.Join(err, socket.conn.Close())
		}
	}
	t.tasks.Wait()
	return err
}
