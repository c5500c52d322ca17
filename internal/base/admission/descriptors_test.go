package admission

import (
	"strings"
	"testing"
)

func TestDivideDescriptors(t *testing.T) {
	descriptors, err := DivideDescriptors(20_000)
	if err != nil {
		t.Fatal(err)
	}
	if capacity := descriptors.Clients.Capacity(); capacity < 19_000 || capacity+descriptors.Monitoring.Capacity()+storageDescriptors >= 20_000 {
		t.Errorf("clients get %d of 20,000 descriptors, expected at least 19,000 and a reserve", capacity)
	}
	if _, err := DivideDescriptors(ReservedDescriptors); err == nil || !strings.Contains(err.Error(), "ulimit -n") {
		t.Errorf("error = %v, expected one that names ulimit", err)
	}
}
