package formation

import (
	"slices"
	"testing"
	"time"
)

func TestServingPeriodsKeepTheLongestOutages(t *testing.T) {
	periods := ServingPeriods{{1, 5}, {8, 9}}.Merge(ServingPeriods{{2, 3}, {4, 6}})
	if expected := (ServingPeriods{{1, 6}, {8, 9}}); !slices.Equal(periods, expected) {
		t.Fatalf("the union is %v, expected %v", periods, expected)
	}
	for index := range time.Duration(maxServingPeriods - 1) {
		periods = periods.Merge(ServingPeriods{{100 * (index + 1), 100*(index+1) + 1}})
	}
	if len(periods) != maxServingPeriods || !periods.containsTime(7) || periods.containsTime(50) {
		t.Errorf("the periods are %v, expected %d without the outage at 7", periods, maxServingPeriods)
	}
	periods = periods.AddOffset(-time.Hour)
	description := createCluster(t, listPeers(3), 1, false, nil, formationTime)[0]
	description.EarlierServingPeriods = periods
	if decoded, err := DecodeDescription(AppendDescription(nil, description)); err != nil || !slices.Equal(decoded.EarlierServingPeriods, periods) {
		t.Errorf("the decoded periods are %v with error %v, expected %v", decoded.EarlierServingPeriods, err, periods)
	}
}
