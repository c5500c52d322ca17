package mvcc

import (
	"bytes"
	"slices"
)

// longChain holds the versions of a key that has more than one batch of them. A scan finds the
// newest first and must visit the oldest first, and an item takes ten times the memory of its ID.
type longChain struct {
	key []byte
	ids []changeID
}

// takeItems adds the first of items that have c.key, and returns the others.
func (c *longChain) takeItems(items []item) []item {
	count := 0
	for ; c.key != nil && count < len(items) && bytes.Equal(items[count].key, c.key); count++ {
		c.ids = append(c.ids, items[count].record.getChangeID())
	}
	return slices.Delete(items, 0, count)
}

// visitChain visits the versions of chain in revision order, and empties it.
func (v *View) visitChain(chain *longChain, visit func([]item) error) error {
	ids := chain.ids
	*chain = longChain{}
	slices.SortFunc(ids, changeID.compare)
	for batch := range slices.Chunk(ids, v.store.config.BatchKeys) {
		items := make([]item, len(batch))
		x, err := v.beginSession(modeRead)
		for i := 0; i < len(batch) && err == nil; i++ {
			if version := x.findChange(batch[i]); version != nil {
				items[i] = x.copyItem(version, false)
			} else {
				err = ErrViewRevoked
			}
		}
		x.end()
		if err == nil {
			err = visit(items)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
