package requestid

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/wire"
)

func TestNewProcessClosesOnlyTheSessionsOfItsPredecessors(t *testing.T) {
	const maxSessions = 6
	type modelEntry struct{ proxyID, lastIndex uint64 }
	for seed := range uint64(50) {
		random, table, model, opened := rand.New(rand.NewPCG(seed, 0)), Table{}, map[Session]modelEntry{}, []Session{{}}
		for index := uint64(1); index < 500; index++ {
			switch random.IntN(8) {
			case 0, 1, 2:
				request := OpenRequest{Secret: random.Uint64N(4), SlotCount: MinSessionSlots, Proxy: Proxy{random.Uint64N(4), random.IntN(3) == 0}}
				request = ReadOpenRequest(wire.NewReader(AppendOpenRequest(nil, request)))
				maps.DeleteFunc(model, func(session Session, entry modelEntry) bool {
					return request.Proxy.IsNewProcess && entry.proxyID == request.Proxy.ID && session.Secret != request.Secret
				})
				if len(model) == maxSessions {
					delete(model, slices.MinFunc(slices.Collect(maps.Keys(model)), func(a, b Session) int { return cmp.Compare(model[a].lastIndex, model[b].lastIndex) }))
				}
				session := Session{index, request.Secret}
				table.OpenForProxy(session, request.SlotCount, maxSessions*MinSessionSlots, request.Proxy)
				opened, model[session] = append(opened, session), modelEntry{request.Proxy.ID, index}
			case 3:
				table = ReadTable(wire.NewReader(AppendTable(nil, &table)))
			case 4:
				table = table.Clone()
			default:
				session := opened[max(0, len(opened)-1-random.IntN(2*maxSessions))]
				entry, isOpen := model[session]
				if err := table.PassFence(Fence{Session: session, Number: 1}, index); (err == nil) != isOpen {
					t.Fatalf("seed=%d index=%d: PassFence returned %v for a session with isOpen=%t", seed, index, err, isOpen)
				}
				if isOpen {
					model[session] = modelEntry{entry.proxyID, index}
				}
			}
			if len(model) > 0 && (table.CountSlots() != len(model)*MinSessionSlots || table.evictionOrder.Len() != len(model) || table.byProxy.Len() > len(model)) {
				t.Fatalf("seed=%d index=%d: %d slots, and %d and %d rows in the indexes, for %d sessions",
					seed, index, table.CountSlots(), table.evictionOrder.Len(), table.byProxy.Len(), len(model))
			}
		}
	}
}

func FuzzReadOpenRequest(f *testing.F) {
	f.Add(AppendOpenRequest(nil, OpenRequest{1, MinSessionSlots, Proxy{2, true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if request := ReadOpenRequest(reader); reader.Finish() == nil && ReadOpenRequest(wire.NewReader(AppendOpenRequest(nil, request))) != request {
			t.Errorf("%+v changes in a round trip", request)
		}
	})
}
