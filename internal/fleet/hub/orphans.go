package hub

import (
	"slices"
	"sync"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// unverified stands in the place of a call's number, in a stored entry whose signatures
// have yet to be checked. Any other entry has its room's arrived there.
const unverified = 1

// orphans are the stored records whose parents were in a damaged entry. One may be an
// eviction that nobody else has, so they are kept until someone brings the parents.
type orphans struct {
	mu      sync.Mutex
	records map[circle.ID][][]byte
}

func (o *orphans) add(id circle.ID, records [][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.records == nil {
		o.records = map[circle.ID][][]byte{}
	}
	o.records[id] = append(o.records[id], records...)
}

func (o *orphans) all() (updates []dossier.Update) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, records := range o.records {
		updates = append(updates, dossier.Update{Circle: id, Records: records})
	}
	return updates
}

// rejoin adds to a dossier, and to its news, the orphans whose parents it now has.
func (o *orphans) rejoin(root org.Key, d *dossier.Dossier, news dossier.Update) (*dossier.Dossier, dossier.Update) {
	o.mu.Lock()
	records := o.records[d.Log.ID()]
	o.mu.Unlock()
	if len(records) == 0 || len(news.Records) == 0 {
		return d, news
	}
	d, more, err := d.Merge(root, dossier.Update{Records: records})
	if news.Records = slices.Concat(news.Records, more.Records); err == nil && len(more.Records) == 0 {
		// Not at once: a snapshot that is under way would find them in neither place.
		o.mu.Lock()
		delete(o.records, d.Log.ID())
		o.mu.Unlock()
	}
	return d, news
}
