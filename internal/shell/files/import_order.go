package files

import (
	"slices"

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
	for i := 0; i < len(o.held) && err == nil; i++ {
		err = pathError("save", o.held[i].Path, o.importer.add(o.held[i]))
	}
	o.drain()
	o.close()
	return err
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
	d.InOrder = true
	d.Needs = slices.AppendSeq(d.Needs, im.follows.All())
}
