package upstream

import "testing"

func TestOnlyCorrectedReleasesHaveReliableProgress(t *testing.T) {
	for versionText, expected := range map[string]bool{
		"3.3.40": false, "3.4.30": false, "3.4.31": true, "3.5.0": false, "3.5.12": false, "3.5.13": true, "3.6.0": true, "3.7.4": true, "": false, "3.6": false,
	} {
		if actual := hasReliableProgress(versionText); actual != expected {
			t.Errorf("hasReliableProgress(%q) is %t, expected %t", versionText, actual, expected)
		}
	}
}
