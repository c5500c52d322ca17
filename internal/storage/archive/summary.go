package archive

import (
	"context"
	"slices"
)

// TimelineSummary describes one history without a gap. A timeline that has lost an object has one for each remaining part.
type TimelineSummary struct {
	Name string `json:"name"`
	// First and Last are the ends of what can be restored. They are zero without a full backup.
	First RestorePoint `json:"first"`
	Last  RestorePoint `json:"last"`
	// The counts include the objects up to the next part.
	FullCount      int   `json:"fullBackups"`
	IncrementCount int   `json:"increments"`
	ByteCount      int64 `json:"bytes"`
}

// ListTimelines describes the content of store, oldest first. It reads no object, so it finds missing ones but not damaged ones.
func ListTimelines(ctx context.Context, store Store) ([]TimelineSummary, error) {
	timelines, err := listTimelines(ctx, store)
	summaries := []TimelineSummary{}
	for _, listed := range timelines {
		objects, err := listed.listAllObjects(ctx, store)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, listed.summarizeObjects(objects)...)
	}
	return summaries, err
}

func (t timeline) summarizeObjects(objects []object) []TimelineSummary {
	chains := findChains(objects)
	summaries := []TimelineSummary{{Name: t.getName()}}
	for _, listed := range objects {
		summary := &summaries[len(summaries)-1]
		if len(chains) > 0 && listed == chains[0][0] {
			// The increments of an idle cluster need not reach a full backup, which then has their revision.
			isContinued := summary.Last.Revision == listed.revision && !slices.ContainsFunc(chains[0], func(o object) bool { return !o.isFull() })
			if summary.FullCount > 0 && !isContinued {
				summaries = append(summaries, TimelineSummary{Name: t.getName()})
				summary = &summaries[len(summaries)-1]
			}
			if summary.FullCount == 0 {
				summary.First = listed.getPoint()
			}
			summary.Last, chains = chains[0].getLast().getPoint(), chains[1:]
		}
		summary.ByteCount += listed.byteCount
		if listed.isFull() {
			summary.FullCount++
		} else {
			summary.IncrementCount++
		}
	}
	return summaries
}
