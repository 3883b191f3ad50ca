package files

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

// An orderedImport holds back the items that rest on others, as order.RoleOf says, until those
// are in the folder. If the import fails first, they are not saved.
type orderedImport struct {
	*importer
	lease *replica.Lease
	held  []Item
	paths map[string]bool // of the held
}

func (o *orderedImport) add(item Item) error {
	if item.Kind != folder.Dir {
		item.role = order.RoleOf(item.Path)
	}
	if item.HadLog && item.role == order.Plain {
		item.role = order.Database
	}
	if item.role == order.Plain || item.role == order.Object {
		return o.importer.add(item)
	} else if o.lease == nil {
		o.lease, o.paths = o.l.r.Lease(lane.Bulk).Until(o.ctx), map[string]bool{}
	}
	if item.Body != nil {
		body, err := o.l.sealAhead(o.lease, item.Path, &source{ctx: o.ctx, rest: item.Body})
		if err != nil {
			return err
		}
		item.Body, item.sealed = nil, &body
	}
	o.held, o.paths[item.Path] = append(o.held, item), true
	return nil
}

// release imports what has been held so far, and waits until it is in the folder.
func (o *orderedImport) release() (err error) {
	if o.held == nil {
		return nil
	} else if o.drain(); o.objects != nil && o.err == nil {
		var joined causal.Set
		joined, err = o.l.r.Join(o.objects)
		o.objects, o.follows = nil, o.follows.Union(joined)
	}
	var heralds []string
	if err == nil && o.err == nil {
		heralds, err = o.announceLogs()
	}
	for _, databases := range [...]bool{true, false} {
		for i := 0; i < len(o.held) && err == nil; i++ {
			if (o.held[i].role == order.Database) == databases {
				err = pathError("save", o.held[i].Path, o.importer.add(o.held[i]))
			}
		}
		o.drain()
	}
	for _, name := range heralds {
		gone, failure := o.l.apply(lane.Bulk, name, func(p *folder.Plan) error { return p.Remove(name, false) })
		o.res.Receipts, err = append(o.res.Receipts, gone.Receipts...), cmp.Or(err, failure)
	}
	o.close()
	return err
}

// announceLogs saves a herald for each log that is about to replace another: its content, under a
// passing name. A log follows its database, which must not show beside the old log meanwhile. So the
// database follows the herald, and cannot take effect anywhere before the new log's content is there.
func (o *orderedImport) announceLogs() (heralds []string, err error) {
	for _, log := range o.held {
		db := strings.TrimSuffix(log.Path, order.LogSuffix)
		if log.role != order.Log || log.sealed == nil || log.sealed.lease.Replica() != o.l.r || !o.paths[db] {
			continue
		}
		w := folder.Write{Content: log.sealed.ref, Attrs: log.Attrs}
		if old, err := o.l.stat(log.Path); err != nil || old.Content.Sum == w.Content.Sum || log.Choose != nil && !log.Choose.adjust(&old, new(w)) {
			continue
		}
		name := path.Join(path.Dir(db), fmt.Sprintf(".lockbox-%x", log.sealed.ref.Sum))
		res, err := o.l.apply(lane.Bulk, name, func(p *folder.Plan) error { return p.Put(name, w) })
		if err != nil {
			return heralds, pathError("save", log.Path, err)
		} else if o.heralds.Add(res.Entry.Dot); !slices.Contains(heralds, name) {
			heralds = append(heralds, name)
		}
	}
	return heralds, nil
}

// close forgets what is held. The importer must be drained.
func (o *orderedImport) close() {
	if o.lease != nil {
		o.lease.Release()
	}
	o.lease, o.held, o.paths = nil, nil, nil
}

// place is called when a plan has saved p. It has a held item follow what it rests on, and keeps
// an object from being listed early.
func (im *importer) place(plan *folder.Plan, p *pending, drafted int) {
	if plan.Subject < drafted || p.role == order.Plain {
		return
	}
	d := &plan.Drafts[plan.Subject]
	if d.Unlisted = p.role == order.Object; d.Unlisted {
		return
	}
	if d.InOrder = true; p.role == order.Pointer {
		d.Needs = slices.AppendSeq(d.Needs, im.follows.All())
	} else if p.role == order.Database {
		d.Needs = slices.AppendSeq(d.Needs, im.heralds.All())
	} else if db, err := plan.Lookup(strings.TrimSuffix(p.path, order.LogSuffix)); err == nil && db.Version != nil {
		d.Needs = append(d.Needs, db.Dot)
	}
}
