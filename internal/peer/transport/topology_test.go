package transport

import (
	"testing"
	"time"
)

func TestUnlinkedPeerLosesItsLinkButMayDial(t *testing.T) {
	first, second := startPair(t, Config{})
	second.SetTopology([]uint64{first.id}, nil)
	first.SetTopology([]uint64{second.id}, nil)
	if link := first.getLink(second.id); link != nil {
		t.Fatal("the link to an unlinked peer remains")
	}
	listener := second.Listen(ServiceCatchUp)
	defer listener.Close()
	connection, err := first.Dial(t.Context(), second.id, ServiceCatchUp)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if first.getLink(second.id).getSession() != nil {
		t.Error("a service connection has started a session")
	}
	second.SetTopology(nil, nil)
	waitForMode(t, first, second, ModeUDP)
}

func TestSparseLinkCopiesNoDatagramBetweenProbes(t *testing.T) {
	for _, isSparse := range []bool{false, true} {
		now := time.Minute
		c := newChannel(now, 1<<20)
		c.attachConnection(now, 1400)
		c.path.lastConfirmed, c.fallback.isSparse = now, isSparse
		c.routeDatagram(now, 100)
		if _, usesTCP := c.routeDatagram(now+keepaliveInterval, 100); usesTCP == isSparse {
			t.Errorf("isSparse=%t: usesTCP=%t after one probe interval without an acknowledgement", isSparse, usesTCP)
		}
	}
}
