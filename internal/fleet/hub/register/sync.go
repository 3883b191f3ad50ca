package register

import (
	"cmp"
	"context"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const fetchBatch = 2048

// Pull enters the notices that a hub holds and r lacks. Save makes them durable.
func (r *Register) Pull(ctx context.Context, hub *wire.Caller) error {
	_, err := r.pull(ctx, hub)
	return err
}

// Sync is Pull for an admin, and returns once the hub also has all of r on disk.
func (r *Register) Sync(ctx context.Context, hub *wire.Caller) error {
	lacked, err := r.pull(ctx, hub)
	_ = r.Save() // What a full disk cannot take is saved with the next.
	r.rotationFirst(lacked)
	var putOff error
	for err == nil {
		// A rotation may have superseded some meanwhile.
		if lacked = slices.DeleteFunc(lacked, func(id org.NoticeID) bool { return r.get(id) == nil }); len(lacked) == 0 {
			break
		}
		page := r.page(lacked)
		if r.Offering != nil {
			if err := r.Offering(ctx, hub, page.Notices); err != nil {
				return err
			}
		}
		if _, err = wire.Call[wire.Done](ctx, hub, page); wire.Refused(err, wire.Refilling) {
			putOff, err = err, nil // A new notice must not hold up those that hubs had taken.
		}
		lacked = lacked[len(page.Notices):]
	}
	return cmp.Or(err, putOff)
}

// pull also returns the ids of the notices that the hub lacks.
func (r *Register) pull(ctx context.Context, hub *wire.Caller) (lacked []org.NoticeID, err error) {
	ours, sum := r.index()
	answer, err := wire.Call[wire.NoticeIDs](ctx, hub, &wire.CompareNotices{Sum: sum})
	if err != nil || answer.Equal {
		return nil, err
	}
	if len(answer.IDs)%idSize != 0 {
		return nil, wire.ErrUnexpected
	}
	lacked, wanted := differ(ours, answer.IDs)
	wanted = slices.DeleteFunc(wanted, func(id org.NoticeID) bool { return r.get(id) != nil })
	var early [][]byte // those that may count once a later page has come
	for len(wanted) > 0 {
		page, err := wire.Call[wire.Notices](ctx, hub, &wire.FetchNotices{IDs: wanted[:min(len(wanted), fetchBatch)]})
		if err != nil {
			return nil, err
		}
		_ = r.enter(page.Notices...) // A bad notice is left out.
		for _, data := range page.Notices {
			if r.get(org.IDOfNotice(data)) == nil {
				early = append(early, data)
			}
		}
		wanted = wanted[min(max(len(page.Notices), 1), len(wanted)):]
	}
	_ = r.enter(early...) // Likewise.
	return lacked, nil
}

// page returns the first of some notices, as many as fit.
func (r *Register) page(ids []org.NoticeID) *wire.Notices {
	page := &wire.Notices{}
	for size := 0; size < wire.Page && len(ids) > 0 && len(page.Notices) < fetchBatch; ids = ids[1:] {
		if n := r.get(ids[0]); n != nil {
			page.Notices, size = append(page.Notices, n.Marshal()), size+len(n.Marshal())
		}
	}
	return page
}

// Answer serves the calls that Pull and Sync make.
func (r *Register) Answer(call wire.Message) (wire.Message, error) {
	switch m := call.(type) {
	case *wire.CompareNotices:
		ids, sum := r.index()
		if sum == m.Sum {
			ids = nil
		}
		return &wire.NoticeIDs{Equal: sum == m.Sum, IDs: ids}, nil
	case *wire.FetchNotices:
		return r.page(m.IDs), nil
	case *wire.Notices:
		return &wire.Done{}, r.TakeOffered(m.Notices...)
	}
	return nil, wire.ErrUnexpected
}
