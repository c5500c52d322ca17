package formation

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// URLListings has, by the digest of each peer URL of a membership, the Unix time in milliseconds since which a member has known
// it to be listed. It tells a restore at a member's peer URL from a later addition or move to the URL of a restored member.
// It is not changed after its creation.
type URLListings map[uint64]uint64

// Update returns the listings of the peer URLs of configuration. Those that l lacks begin at now.
func (l URLListings) Update(configuration *raft.Configuration, now time.Time) URLListings {
	updated := URLListings{}
	for _, member := range configuration.Members {
		for _, url := range member.PeerURLs {
			digest := xxhash.Sum64String(url)
			if updated[digest] = l[digest]; updated[digest] == 0 {
				updated[digest] = NewSuccession(now).Epoch
			}
		}
	}
	return updated
}

// Merge returns l with the earlier times of other, which is from the same cluster.
func (l URLListings) Merge(other URLListings) URLListings {
	merged := maps.Clone(l)
	for digest, millis := range l {
		if otherMillis, isListed := other[digest]; isListed {
			merged[digest] = min(millis, otherMillis)
		}
	}
	return merged
}

// listedBefore reports whether a peer URL of configuration has been listed since before epoch.
func (l URLListings) listedBefore(configuration *raft.Configuration, epoch uint64) bool {
	return slices.ContainsFunc(configuration.Members, func(member raft.Member) bool {
		return slices.ContainsFunc(member.PeerURLs, func(url string) bool {
			millis, isListed := l[xxhash.Sum64String(url)]
			return isListed && millis < epoch
		})
	})
}

// AppendURLListings appends:
//
//	count uvarint | listings in ascending order
//	listing: digest uint64 | Unix time in milliseconds uint64
func AppendURLListings(destination []byte, listings URLListings) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(listings)))
	for _, digest := range slices.Sorted(maps.Keys(listings)) {
		destination = appendUint64s(destination, digest, listings[digest])
	}
	return destination
}

// ReadURLListings reads the output of AppendURLListings. It returns nil for no listing.
func ReadURLListings(reader *wire.Reader) (listings URLListings) {
	for range reader.Count() {
		if listings == nil {
			listings = URLListings{}
		}
		digest := reader.Uint64()
		listings[digest] = reader.Uint64()
	}
	return listings
}
