package requestid

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/wire"
)

type modelSession struct {
	records   [MinSessionSlots]Record
	lastIndex uint64
}

func TestTableMatchesModelAcrossClonesAndEncodings(t *testing.T) {
	const maxSessions = 5
	for seed := range uint64(50) {
		random, table, model, opened := rand.New(rand.NewPCG(seed, 0)), Table{}, map[Session]*modelSession{}, []Session{{}}
		clone, encodedClone := Table{}, []byte{0}
		for index := uint64(1); index < 2000; index++ {
			switch random.IntN(30) {
			case 0:
				if len(model) == maxSessions {
					delete(model, slices.MinFunc(slices.Collect(maps.Keys(model)), func(a, b Session) int { return cmp.Compare(model[a].lastIndex, model[b].lastIndex) }))
				}
				session := Session{index, random.Uint64()}
				table.Open(session, MinSessionSlots, maxSessions*MinSessionSlots)
				opened, model[session] = append(opened, session), &modelSession{lastIndex: index}
			case 1:
				if !bytes.Equal(AppendTable(nil, &clone), encodedClone) {
					t.Fatalf("seed=%d index=%d: a clone has changed", seed, index)
				}
				clone, encodedClone = table.Clone(), AppendTable(nil, &table)
			case 2:
				table = ReadTable(wire.NewReader(AppendTable(nil, &table)))
			default:
				id := ID{opened[max(0, len(opened)-1-random.IntN(2*maxSessions))], random.Uint32N(MinSessionSlots + 1), index/100 + random.Uint64N(3)}
				checkAdmission(t, &table, model[id.Session], id, random.Uint64N(2), index)
			}
		}
	}
}

func checkAdmission(t *testing.T, table *Table, expected *modelSession, id ID, digest, index uint64) {
	record, isRepeated, rejection := table.Admit(id, digest, index)
	isCorrect := errors.Is(rejection, ErrUnknownSession)
	if expected != nil && id.Slot < MinSessionSlots {
		expected.lastIndex = index
		switch previous := &expected.records[id.Slot]; {
		case id.Sequence > previous.Sequence:
			isCorrect = rejection == nil && !isRepeated
			if isCorrect {
				record.Revision, record.ErrorCode, record.HasChanges, record.LeaseID, record.LeaseTTL = int64(index), byte(index), index%2 == 0, -int64(index%3), int64(index%3)
				*previous = *record
			}
		case id.Sequence == previous.Sequence && digest == previous.Digest && id.Sequence > 0:
			isCorrect = isRepeated && *record == *previous
		default:
			isCorrect = errors.Is(rejection, ErrSlotReused)
		}
	}
	if !isCorrect {
		t.Fatalf("Admit(%+v, %d) = %+v, %t, %v for the session %+v", id, digest, record, isRepeated, rejection, expected)
	}
}

func TestOutcomeKeepsCodeAndMessage(t *testing.T) {
	if _, outcome := DecodeOutcome(AppendOutcome(nil, rpctypes.ErrGRPCLeaseExist)); !errors.Is(outcome, rpctypes.ErrGRPCLeaseExist) {
		t.Errorf("outcome=%v, expected ErrGRPCLeaseExist", outcome)
	}
}

func FuzzReadTable(f *testing.F) {
	var table Table
	table.Open(Session{1, 2}, MinSessionSlots, DefaultMaxSlots)
	_, _, _ = table.Admit(ID{Session{1, 2}, 3, 4}, 5, 6)
	f.Add(AppendTable(nil, &table))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeOutcome(data)
		reader := wire.NewReader(data)
		if decoded := ReadTable(reader); reader.Finish() == nil {
			encoded := AppendTable(nil, &decoded)
			decoded = ReadTable(wire.NewReader(encoded))
			if !bytes.Equal(AppendTable(nil, &decoded), encoded) {
				t.Errorf("the encoding %x changes in a round trip", encoded)
			}
		}
	})
}
