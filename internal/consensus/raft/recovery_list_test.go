package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestRecoveryListProvesAncestry(t *testing.T) {
	const firstTerm, secondTerm = 10 * minSkippedTerms, 20 * minSkippedTerms
	first, second := RecoveryEntry{11, firstTerm, 2}, RecoveryEntry{21, secondTerm, firstTerm}
	var fullEntries []RecoveryEntry
	for i := range uint64(maxEarlierRecoveries) {
		fullEntries = append(fullEntries, RecoveryEntry{21 + i, secondTerm + i*minSkippedTerms, secondTerm + i*minSkippedTerms - minSkippedTerms})
	}
	full := RecoveryList{fullEntries[maxEarlierRecoveries-1].Term, fullEntries}
	for _, test := range []struct {
		name                 string
		list                 RecoveryList
		earlier, later       LogEnd
		isRecorded, expected bool
	}{
		{"no list", RecoveryList{}, LogEnd{10, 2}, LogEnd{11, firstTerm}, true, false},
		{"kept", RecoveryList{firstTerm, []RecoveryEntry{first}}, LogEnd{10, 2}, LogEnd{11, firstTerm}, false, true},
		{"abandoned index", RecoveryList{firstTerm, []RecoveryEntry{first}}, LogEnd{11, 2}, LogEnd{12, firstTerm}, true, false},
		{"abandoned term", RecoveryList{firstTerm, []RecoveryEntry{first}}, LogEnd{10, 3}, LogEnd{12, firstTerm}, true, false},
		{"source after the leader", RecoveryList{firstTerm, []RecoveryEntry{first}}, LogEnd{10, 2}, LogEnd{12, firstTerm + 1}, true, false},
		{"source before the leader", RecoveryList{firstTerm + 1, []RecoveryEntry{first}}, LogEnd{10, 2}, LogEnd{12, firstTerm}, false, true},
		{"two recoveries", RecoveryList{secondTerm, []RecoveryEntry{first, second}}, LogEnd{10, 2}, LogEnd{21, secondTerm}, false, true},
		{"abandoned source", RecoveryList{secondTerm, []RecoveryEntry{first, second}}, LogEnd{10, 2}, LogEnd{21, firstTerm}, true, false},
		{"rollback below the abandoned term", RecoveryList{secondTerm, []RecoveryEntry{first, {21, secondTerm, firstTerm + 6}}}, LogEnd{15, firstTerm + 5}, LogEnd{21, secondTerm}, true, false},
		{"terms skipped by a failed campaign", RecoveryList{Term: firstTerm}, LogEnd{10, 2}, LogEnd{11, firstTerm}, true, true},
		{"unrecorded recovery", RecoveryList{secondTerm, []RecoveryEntry{second}}, LogEnd{15, 2}, LogEnd{21, secondTerm}, false, false},
		{"source of an unlisted recovery", RecoveryList{secondTerm + 1, []RecoveryEntry{first}}, LogEnd{10, 2}, LogEnd{21, secondTerm}, true, false},
		{"omitted from a full list", full, LogEnd{15, 2}, LogEnd{100, full.Term}, true, false},
		{"kept in a full list", full, LogEnd{21, secondTerm}, LogEnd{100, full.Term}, true, true},
	} {
		if actual := test.list.ProvesAncestry(test.earlier, test.later, test.isRecorded); actual != test.expected {
			t.Errorf("%s: ProvesAncestry(%+v, %+v) = %t, expected %t", test.name, test.earlier, test.later, actual, test.expected)
		}
	}
}

func TestLaggingMemberLearnsWhichEntriesRecoveryKept(t *testing.T) {
	c, importer, kept, abandoned := recoverWithoutImporter(t)
	c.start(importer)
	later := c.getLeader().core.log.getEnd()
	c.runUntil("the member has the leader's recovery entries", time.Second, func() bool {
		return importer.core.Status().ComparedRecoveries.ProvesAncestry(kept, later, false)
	})
	if importer.core.Status().ComparedRecoveries.ProvesAncestry(abandoned, later, true) {
		t.Errorf("ProvesAncestry(%+v, %+v) = true, expected false", abandoned, later)
	}
}

// The leader of term 2 hands off before a planned reboot, so the recovery follows an entry of term 3.
// From cluster version 4, an import needs no such proof.
func TestRecoveryListProvesAncestryAcrossHandoff(t *testing.T) {
	knownbug.ExpectFailure(t, 1720, "has no proof")
	const term = 10 * minSkippedTerms
	list, earlier := RecoveryList{term, []RecoveryEntry{{12, term, 3}}}, LogEnd{10, 2}
	if !list.ProvesAncestry(earlier, LogEnd{12, term}, true) {
		t.Errorf("the kept entry %+v has no proof", earlier)
	}
}
