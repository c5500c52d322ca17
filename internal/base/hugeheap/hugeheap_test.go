package hugeheap

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestOnlyNewAndSplitRegionsOfALargeHeapAreCollapsed(t *testing.T) {
	var collapsed []uintptr
	c := collapser{collapseRegion: func(address uintptr) error {
		collapsed = append(collapsed, address)
		return nil
	}}
	runPass := func(regions []region) []uintptr {
		collapsed = nil
		require.NoError(t, c.collapseRegions(t.Context(), regions))
		return collapsed
	}
	regions := make([]region, minRegionCount+1)
	for i := range regions {
		regions[i] = region{uintptr(i), 1}
	}
	if actual := runPass(regions[:minRegionCount-1]); len(actual) != 0 {
		t.Errorf("%d regions of a small heap were collapsed", len(actual))
	}
	Postpone()
	if actual := runPass(regions[:minRegionCount]); len(actual) != 0 {
		t.Errorf("%d regions were collapsed in a postponed pass", len(actual))
	}
	if actual := runPass(regions[:minRegionCount]); len(actual) != minRegionCount {
		t.Errorf("%d regions were collapsed, expected %d", len(actual), minRegionCount)
	}
	regions[3].residentShare = minResidentShare
	if actual, expected := runPass(regions), []uintptr{3, minRegionCount}; !slices.Equal(actual, expected) {
		t.Errorf("the regions %v were collapsed, expected %v", actual, expected)
	}
}
