package main

import (
	"strings"
	"testing"
	"time"
)

func TestParseTargetTime(t *testing.T) {
	now := time.Date(2027, 1, 31, 12, 0, 0, 0, time.FixedZone("", 2*3600))
	for text, expected := range map[string]string{
		"2027-01-30T03:10:00.25Z": "01-30 03:10:00.25", "2027-01-30T03:10+01:00": "01-30 02:10:00", "2027-01-30 03:10": "01-30 01:10:00",
		"11:00": "01-31 09:00:00", "13:00:05": "01-30 11:00:05", "09:30Z": "01-31 09:30:00", "-10m": "01-31 09:50:00", "1d2h": "01-30 08:00:00",
		"": "", "yesterday": "", "2027-01-30": "", "0001-01-01T00:00Z": "",
	} {
		parsed, err := parseTargetTime(text, now)
		if actual := parsed.UTC().Format("01-02 15:04:05.99"); (err != nil) != (expected == "") || err == nil && actual != expected {
			t.Errorf("%q is %s with error %v, expected %q", text, actual, err, expected)
		}
	}
}

func TestBackupLocationIsRejectedBeforeAnyRequest(t *testing.T) {
	for location, expected := range map[string]string{"s3://bucket": "needs --s3-endpoint", "gs://bucket": "expected a directory or s3://", "": "expected a directory or s3://"} {
		if _, err := (&storeFlags{}).openStore(t.Context(), location); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("location %q has the error %v, expected %q", location, err, expected)
		}
	}
}
