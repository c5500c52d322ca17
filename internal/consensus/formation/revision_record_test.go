package formation

import "testing"

func TestRevisionRecordAppliesOnlyToRelatedClusters(t *testing.T) {
	own := createCluster(t, listPeers(3), 1, false, nil, formationTime)[0]
	epoch, ownIDs, otherIDs := own.Succession.Epoch, []uint64{own.ID}, []uint64{own.ID + 1}
	for name, test := range map[string]struct {
		record RevisionRecord
		// expected is for a start at the record's peer URLs, a start at others, and the same for a restore.
		expected [4]bool
	}{
		"own cluster":                   {RevisionRecord{1, own.ClusterID, epoch - 1, ownIDs}, [4]bool{true, false, true, true}},
		"later restore of own backup":   {RevisionRecord{1, 2, epoch + 1, ownIDs}, [4]bool{true, false, true, true}},
		"earlier cluster with same IDs": {RevisionRecord{1, 2, epoch - 1, ownIDs}, [4]bool{false, false, true, true}},
		"unrelated cluster":             {RevisionRecord{1, 2, epoch + 1, otherIDs}, [4]bool{false, false, true, false}},
	} {
		record, err := DecodeRevisionRecord(AppendRevisionRecord(nil, test.record))
		if err != nil {
			t.Fatal(err)
		}
		for index, expected := range test.expected {
			isAtOwnURLs, isRestoring := index%2 == 0, index >= 2
			if applies := record.AppliesTo(own, Lineage{Succession: own.Succession}, nil, isAtOwnURLs, isRestoring); applies != expected {
				t.Errorf("%s, isAtOwnURLs=%t, isRestoring=%t: AppliesTo is %t, expected %t", name, isAtOwnURLs, isRestoring, applies, expected)
			}
		}
	}
}
