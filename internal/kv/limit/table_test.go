package limit

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
)

func applyChanges(t testing.TB, table *Table, changes ...Limit) *Table {
	t.Helper()
	for _, change := range changes {
		var err error
		if table, err = table.WithChange(Change{Limit: change}); err != nil {
			t.Fatal(err)
		}
	}
	return table
}

func TestChangeKeepsOtherSettingsAndEarlierTables(t *testing.T) {
	subject := Subject{Prefix: "/a/"}
	first := applyChanges(t, nil, Limit{Subject: subject, MaxKeys: new(int64(0))}, Limit{Subject: subject, Priority: PriorityCritical})
	second := applyChanges(t, first, Limit{Subject: subject, MaxKeys: new(int64(Unlimited))})
	if *first.List()[0].MaxKeys != 0 || second.List()[0].MaxKeys != nil || !second.IsCritical([]byte("/a/key"), nil) || second.IsCritical([]byte("/a"), nil) {
		t.Errorf("the limits are %+v and then %+v, expected max-keys=0 and then only the priority", first.List()[0], second.List()[0])
	}
	if third := applyChanges(t, second, Limit{Subject: subject, Priority: PriorityNormal}); third != nil {
		t.Errorf("%+v remains without a setting", third.List()[0])
	}
	if _, err := second.WithChange(Change{Limit: Limit{Subject: Subject{Prefix: "/a"}}, IsRemoval: true}); status.Code(err) != codes.NotFound {
		t.Errorf("the removal of an absent limit returned %v, expected NotFound", err)
	}
}

func FuzzReadTableAndOwners(f *testing.F) {
	var owners LeaseOwners
	owners.Add(1, "agent")
	table := applyChanges(f, nil, Limit{Subject: Subject{Prefix: "/a/"}, MaxBytes: new(int64(5))}, Limit{Subject: Subject{User: "agent"}, Priority: PriorityCritical})
	f.Add(AppendLeaseOwners(AppendTable(nil, table), &owners))
	recode := func(data []byte) ([]byte, error) {
		reader := wire.NewReader(data)
		return AppendLeaseOwners(AppendTable(nil, ReadTable(reader)), ReadLeaseOwners(reader)), reader.Finish()
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded, err := recode(data)
		if again, againErr := recode(encoded); err == nil && (againErr != nil || !bytes.Equal(again, encoded)) {
			t.Errorf("a round trip changed %x to %x; error %v", encoded, again, againErr)
		}
	})
}
