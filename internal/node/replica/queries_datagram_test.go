package replica

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/peer/transport"
)

// saturatedNetwork delivers no sequenced message.
type saturatedNetwork struct {
	discardNetwork
	datagrams [][]byte
}

func (n *saturatedNetwork) SendDatagram(_ uint64, message []byte) {
	if len(message) <= transport.MaxDatagramBytes {
		n.datagrams = append(n.datagrams, slices.Clone(message))
	}
}

func (*saturatedNetwork) GetUnacknowledgedAge(uint64) time.Duration { return time.Minute }

func TestRenewalsAndTheirAnswersPassASaturatedLinkAsDatagrams(t *testing.T) {
	network, respondedCount := new(saturatedNetwork), 0
	r := newFollower(t, network)
	r.serving.mode, r.status.Leader, r.resendsAll = routing.ModeUnavailable, 2, false
	r.links.setNextHop(2, 3)
	for range maxDatagramRenewals + 1 {
		r.RenewLeaseByDatagram(7, auth.NoStamp, func(response Response, err error) {
			respondedCount++
			if response.TTL != lease.MaxTTL || err != nil {
				t.Fatalf("answer %+v and error %v, expected the TTL %d", response, err, lease.MaxTTL)
			}
		})
	}
	r.drainRequests()
	for _, expectedCount := range []int{2, 2, 4} {
		r.queries.send(r.importState.isActive)
		if len(network.datagrams) != expectedCount {
			t.Fatalf("now=%v: sent %d datagrams, expected %d", r.now, len(network.datagrams), expectedCount)
		}
		r.now, r.resendsAll = r.now+resendInterval/2, false
	}

	network.datagrams = nil
	r.leader.sendResponse(3, queryResponse{id: r.queries.pending[0].id, responses: slices.Repeat([]Response{{TTL: lease.MaxTTL}}, maxDatagramRenewals)})
	for _, datagram := range slices.Repeat(network.datagrams, 2) {
		if err := r.dispatcher.receive(2, datagram, frameRelayed); err != nil {
			t.Fatal(err)
		}
	}
	if respondedCount != maxDatagramRenewals {
		t.Errorf("answeredCount is %d, expected %d", respondedCount, maxDatagramRenewals)
	}
}
