// Package payload derives benchmark values from a key index and a change
// sequence number, so that any response can be verified without storing values.
//
// A value is a header followed by a body. Integers are little-endian.
//
//	offset  size
//	0       4     key index
//	4       4     sequence number of the change
//	8       8     scheduled send time in Unix nanoseconds
//	16      8     xxHash64 of formatVersion and bytes 0-15
//	24            body
//
// The body is a slice of a precomputed corpus with one short range replaced.
// Consecutive changes of a key share the slice (a small edit) until a full
// rewrite selects a new slice and size.
package payload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	formatVersion = 1
	headerBytes   = 24
	maxEditBytes  = 48

	// Variable sizes are log-normal, clipped to these multiples of the mean.
	minSizeRatio  = 0.1
	maxSizeRatio  = 5
	sizeSigma     = 0.9
	sizeQuantiles = 1024

	maxMeanBytes = 200 << 10
	// The corpus is far larger than a compressor's window, so that two values
	// rarely overlap within one window.
	minCorpusBytes = 4 << 20
	maxCorpusBytes = 256 << 20
)

// Config determines every value.
type Config struct {
	MeanBytes int `json:"mean_bytes"`
	// IsFixedSize gives every value MeanBytes instead of 0.1 to 5 times that.
	IsFixedSize bool `json:"fixed_size"`
	// IsRandom selects incompressible bodies instead of JSON-like text.
	IsRandom bool `json:"random"`
	// RewriteInterval is the number of changes of a key per full rewrite.
	RewriteInterval int `json:"rewrite_interval"`
}

// Header identifies the change that wrote a value.
type Header struct {
	KeyIndex           uint32
	Sequence           uint32
	ScheduledUnixNanos int64
}

// Source builds and verifies values. It is immutable.
type Source struct {
	rewriteInterval uint64
	corpus          []byte
	sizes           [sizeQuantiles]int
}

// NewSource precomputes the material for keyCount keys.
func NewSource(config Config, keyCount int) (*Source, error) {
	if config.MeanBytes < headerBytes || config.MeanBytes > maxMeanBytes {
		return nil, fmt.Errorf("value size is %d bytes, expected %d to %d", config.MeanBytes, headerBytes, maxMeanBytes)
	}
	if config.RewriteInterval < 1 {
		return nil, fmt.Errorf("rewrite interval is %d, expected at least 1", config.RewriteInterval)
	}
	return &Source{
		rewriteInterval: uint64(config.RewriteInterval),
		corpus:          buildCorpus(min(max(keyCount*config.MeanBytes, minCorpusBytes), maxCorpusBytes), config.IsRandom),
		sizes:           buildSizeTable(config),
	}, nil
}

// buildSizeTable rescales the distribution until its clipped mean is MeanBytes.
func buildSizeTable(config Config) (sizes [sizeQuantiles]int) {
	mean, sigma := float64(config.MeanBytes), sizeSigma
	if config.IsFixedSize {
		sigma = 0
	}
	median := mean
	for range 20 {
		sum := 0
		for i := range sizes {
			zScore := math.Sqrt2 * math.Erfinv((2*float64(i)+1)/sizeQuantiles-1)
			sizes[i] = int(min(max(median*math.Exp(sigma*zScore), minSizeRatio*mean, headerBytes), maxSizeRatio*mean))
			sum += sizes[i]
		}
		median *= mean * sizeQuantiles / float64(sum)
	}
	return sizes
}

// mixBits is the SplitMix64 step.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// getBodyParts returns the corpus slices whose concatenation is the body.
func (s *Source) getBodyParts(header Header) [3][]byte {
	key, sequence := uint64(header.KeyIndex), uint64(header.Sequence)
	sliceCorpus := func(hash uint64, length int) []byte {
		return s.corpus[hash%uint64(len(s.corpus)-length):][:length]
	}
	generation := (sequence + key) / s.rewriteInterval
	baseHash := mixBits(key<<32 ^ generation)
	base := sliceCorpus(mixBits(baseHash), s.sizes[baseHash%sizeQuantiles]-headerBytes)

	editHash := mixBits(baseHash ^ sequence)
	edit := sliceCorpus(mixBits(editHash), min(maxEditBytes, len(base)))
	editOffset := int(editHash % uint64(len(base)-len(edit)+1))
	return [3][]byte{base[:editOffset], edit, base[editOffset+len(edit):]}
}

func computeHeaderChecksum(fields []byte) uint64 { return xxhash.Sum64(fields) ^ formatVersion }

// AppendValue appends the value for header to destination.
func (s *Source) AppendValue(destination []byte, header Header) []byte {
	start := len(destination)
	destination = binary.LittleEndian.AppendUint32(destination, header.KeyIndex)
	destination = binary.LittleEndian.AppendUint32(destination, header.Sequence)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(header.ScheduledUnixNanos))
	destination = binary.LittleEndian.AppendUint64(destination, computeHeaderChecksum(destination[start:]))
	for _, part := range s.getBodyParts(header) {
		destination = append(destination, part...)
	}
	return destination
}

// VerifyValue checks every byte of a value of key keyIndex and returns its header.
func (s *Source) VerifyValue(keyIndex int, value []byte) (Header, error) {
	if len(value) < headerBytes || binary.LittleEndian.Uint64(value[16:]) != computeHeaderChecksum(value[:16]) {
		return Header{}, fmt.Errorf("value of %d bytes has an invalid header", len(value))
	}
	header := Header{
		KeyIndex:           binary.LittleEndian.Uint32(value),
		Sequence:           binary.LittleEndian.Uint32(value[4:]),
		ScheduledUnixNanos: int64(binary.LittleEndian.Uint64(value[8:])),
	}
	if int(header.KeyIndex) != keyIndex {
		return Header{}, fmt.Errorf("value belongs to key index %d, expected %d", header.KeyIndex, keyIndex)
	}
	body, isEqual := value[headerBytes:], true
	for _, part := range s.getBodyParts(header) {
		body, isEqual = bytes.CutPrefix(body, part)
		if !isEqual {
			break
		}
	}
	if !isEqual || len(body) > 0 {
		return Header{}, fmt.Errorf("value of %d bytes differs from the one written with sequence=%d", len(value), header.Sequence)
	}
	return header, nil
}

// MaxValueBytes returns the size of the largest value.
func (s *Source) MaxValueBytes() int { return s.sizes[sizeQuantiles-1] }

// Compressibility gives raw size divided by compressed size when each value is
// compressed on its own.
type Compressibility struct {
	S2   float64 `json:"s2"`
	Zstd float64 `json:"zstd"`
}

// MeasureCompressibility compresses a sample of values at the default levels.
func (s *Source) MeasureCompressibility() (Compressibility, error) {
	const sampleCount = 500
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return Compressibility{}, err
	}
	defer encoder.Close()
	var rawBytes, s2Bytes, zstdBytes float64
	for i := range uint32(sampleCount) {
		value := s.AppendValue(nil, Header{KeyIndex: i, Sequence: 1})
		rawBytes += float64(len(value))
		s2Bytes += float64(len(s2.Encode(nil, value)))
		zstdBytes += float64(len(encoder.EncodeAll(value, nil)))
	}
	return Compressibility{S2: rawBytes / s2Bytes, Zstd: rawBytes / zstdBytes}, nil
}
