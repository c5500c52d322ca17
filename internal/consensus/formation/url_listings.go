package formation

import (
	"cmp"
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
// A later time stops fewer members, so every doubt raises it. The map is not changed after its creation.
type URLListings map[uint64]uint64

// Update returns the listings of the peer URLs of configuration. Those that l lacks begin at now.
func (l URLListings) Update(configuration *raft.Configuration, now time.Time) URLListings {
	updated := URLListings{}
	for _, digest := range listURLDigests(configuration) {
		updated[digest] = cmp.Or(l[digest], NewSuccession(now).Epoch)
	}
	return updated
}

// Merge returns l with the later times of other, which is from the same cluster.
func (l URLListings) Merge(other URLListings) URLListings {
	merged := maps.Clone(l)
	for digest, millis := range l {
		merged[digest] = max(millis, other[digest])
	}
	return merged
}

// renew returns l with the peer URLs of the initial members of restored listed since its epoch, or later.
func (l URLListings) renew(restored Identity) URLListings {
	renewed := URLListings{}
	for _, digest := range listURLDigests(restored.getInitialMembers()) {
		renewed[digest] = restored.Succession.Epoch
	}
	return l.Merge(renewed)
}

func listURLDigests(configuration *raft.Configuration) (digests []uint64) {
	for _, member := range configuration.Members {
		for _, url := range member.PeerURLs {
			digests = append(digests, xxhash.Sum64String(url))
		}
	}
	return digests
}

// listedBefore reports whether a peer URL of configuration has been listed since before epoch.
func (l URLListings) listedBefore(configuration *raft.Configuration, epoch uint64) bool {
	return slices.ContainsFunc(listURLDigests(configuration), func(digest uint64) bool {
		millis, isListed := l[digest]
		return isListed && millis < epoch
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
