package payload

import (
	"bytes"
	"testing"
)

func newTestSource(t testing.TB, config Config) *Source {
	t.Helper()
	config.RewriteInterval = 4
	source, err := NewSource(config, 1)
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func TestSizeDistribution(t *testing.T) {
	source := newTestSource(t, Config{MeanBytes: 4000})
	const sampleCount = 20000
	smallest, largest, sum := 4000, 0, 0
	var value []byte
	for i := range uint32(sampleCount) {
		value = source.AppendValue(value[:0], Header{KeyIndex: i, Sequence: 1})
		smallest, largest, sum = min(smallest, len(value)), max(largest, len(value)), sum+len(value)
	}
	if mean := sum / sampleCount; smallest != 400 || largest != 20000 || mean < 3900 || mean > 4100 {
		t.Errorf("sizes are %d to %d with mean %d, expected 400 to 20000 with mean 4000", smallest, largest, mean)
	}
	for _, size := range []int{headerBytes, 256} {
		if actual := len(newTestSource(t, Config{MeanBytes: size, IsFixedSize: true}).AppendValue(nil, Header{})); actual != size {
			t.Errorf("fixed size is %d, expected %d", actual, size)
		}
	}
}

func TestCompressibility(t *testing.T) {
	text, err := newTestSource(t, Config{MeanBytes: 4000}).MeasureCompressibility()
	if err != nil || text.Zstd < 2.4 || text.Zstd > 2.9 {
		t.Errorf("text ratios=%+v, err=%v, expected 2.4 to 2.9 for zstd", text, err)
	}
	random, err := newTestSource(t, Config{MeanBytes: 4000, IsRandom: true}).MeasureCompressibility()
	if err != nil || random.Zstd > 1.01 || random.S2 > 1.01 {
		t.Errorf("random ratios=%+v, err=%v, expected 1", random, err)
	}
	t.Log(text)
}

func TestOneChangeInRewriteIntervalIsFullRewrite(t *testing.T) {
	source := newTestSource(t, Config{MeanBytes: 1000, IsFixedSize: true, IsRandom: true})
	rewriteCount := 0
	for sequence := range uint32(40) {
		previous := source.AppendValue(nil, Header{KeyIndex: 7, Sequence: sequence})
		differenceCount := 0
		for i, current := range source.AppendValue(nil, Header{KeyIndex: 7, Sequence: sequence + 1}) {
			if current != previous[i] {
				differenceCount++
			}
		}
		if differenceCount > headerBytes+2*maxEditBytes {
			rewriteCount++
		}
	}
	if rewriteCount != 10 {
		t.Errorf("rewriteCount=%d in 40 changes, expected 10", rewriteCount)
	}
}

func TestVerifyValueRejectsAnyDifference(t *testing.T) {
	source := newTestSource(t, Config{MeanBytes: 500})
	header := Header{KeyIndex: 3, Sequence: 9, ScheduledUnixNanos: 12345}
	value := source.AppendValue(nil, header)
	if actual, err := source.VerifyValue(3, value); err != nil || actual != header {
		t.Fatalf("header=%+v, err=%v, expected %+v", actual, err, header)
	}
	if _, err := source.VerifyValue(4, value); err == nil {
		t.Error("the value of another key was accepted")
	}
	invalidValues := [][]byte{append(bytes.Clone(value), 0)}
	for i := range value {
		corrupted := bytes.Clone(value)
		corrupted[i] ^= 1
		invalidValues = append(invalidValues, corrupted, value[:i])
	}
	for _, invalid := range invalidValues {
		if _, err := source.VerifyValue(3, invalid); err == nil {
			t.Fatalf("value %q was accepted", invalid)
		}
	}
}

func FuzzVerifyValue(f *testing.F) {
	source := newTestSource(f, Config{MeanBytes: 100})
	f.Add(source.AppendValue(nil, Header{Sequence: 1}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if header, err := source.VerifyValue(0, value); err == nil && !bytes.Equal(value, source.AppendValue(nil, header)) {
			t.Errorf("value %q was accepted but is not the value for %+v", value, header)
		}
	})
}
