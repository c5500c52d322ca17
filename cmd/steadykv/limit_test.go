package main

import (
	"testing"

	"steadykv.example/steadykv/internal/kv/limit"
)

func TestSizeIsReadAsTypedOrRejected(t *testing.T) {
	const rejected = -2
	for text, expected := range map[string]int64{
		"1500": 1500, "1.5GiB": 3 << 29, "1.5 MB": 1_500_000, "2Gi": 2 << 30, "100B": 100,
		"1,5GiB": rejected, "1,500": rejected, "1.500": rejected, "1.500 B": rejected, "1.500\u00a0": rejected, "1.500.000": rejected, "1 500": rejected, "-1": rejected, "1e9": rejected, "": rejected,
	} {
		size := new(int64(rejected))
		if err := (quantityFlag{limit.Bytes, &size}).Set(text); *size != expected || (err != nil) != (expected == rejected) {
			t.Errorf("text=%q gave size=%d and err=%v, expected %d", text, *size, err, expected)
		}
	}
}
