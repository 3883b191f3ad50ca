package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// These bound the circles that an audit has in memory.
const (
	auditBatch   = 256
	auditBatches = 4
)

// A SpooledReport is a Report of any size, in temporary files until Close.
type SpooledReport struct{ sections *sections }

// WriteJSON is as for a Report.
func (r *SpooledReport) WriteJSON(w io.Writer) error {
	return cmp.Or(writeJSON(w, r.sections.all), r.sections.err())
}

// WriteCSV is as for a Report.
func (r *SpooledReport) WriteCSV(w io.Writer) error {
	return cmp.Or(writeCSV(w, r.sections.all), r.sections.err())
}

// Close removes the files.
func (r *SpooledReport) Close() { r.sections.close() }

// Audit is SpoolAudit for a whole history that fits in memory.
func (fl *Fleet) Audit(ctx context.Context) (*Report, error) {
	r, err := fl.SpoolAudit(ctx, time.Time{}, "")
	if r == nil {
		return nil, err
	}
	defer r.Close()
	return &Report{slices.Collect(r.sections.all)}, cmp.Or(r.sections.err(), err)
}

// SpoolAudit makes a report from the verified logs and confirmations. With a time, it has only the circles
// and enrolments with something that is dated or has arrived then or later. Its files are in dir, or else in the admin's home. The
// error may be a *Partial, and then the report says so too.
func (fl *Fleet) SpoolAudit(ctx context.Context, since time.Time, dir string) (*SpooledReport, error) {
	dir = cmp.Or(dir, string(fl.self.home.dir))
	a := &auditor{Fleet: fl, since: max(since.Unix(), 0), out: newSections(dir), accounts: spool{dir: dir}}
	defer a.accounts.close()
	circles, err := a.listCircles(ctx)
	if err == nil {
		err = a.addCircles(ctx, circles)
	}
	var partial *Partial
	if err == nil {
		partial = a.finish()
	}
	if err := cmp.Or(err, a.accounts.err, a.out.err()); err != nil {
		a.out.close()
		return nil, err
	}
	return &SpooledReport{a.out}, partial.Err()
}

// An auditor makes one report.
type auditor struct {
	*Fleet
	since    int64
	format   int
	list     *org.HubList
	locks    bool // there has been an unlock policy
	unheard  *Partial
	out      *sections
	accounts spool // a bare lock row for each evicted device, and then its accounts

	mu      sync.Mutex
	hubs    []reply[wire.Done] // those that have not failed; replaced, never changed
	failure error
}

// A heldCircle is one that some hubs have listed.
type heldCircle struct {
	wire.Named
	hubs []*wire.Caller
}

// listCircles returns them in the report's order.
func (a *auditor) listCircles(ctx context.Context) (circles []*heldCircle, err error) {
	partial, err := a.pool.consult(ctx)
	if err != nil {
		return nil, err
	}
	a.unheard = a.logs.askUnheard(ctx, partial) // First, or a circle that comes back meanwhile would pass for listed.
	listed := map[wire.Named]*heldCircle{}      // A hub that gives a circle the wrong user cannot hide it.
	a.hubs, err = each(ctx, a.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		return &wire.Done{}, eachPage(func(from uint16) (uint16, error) {
			page, err := wire.Call[wire.Changed](ctx, hub, &wire.FindChanged{Since: a.since, From: from})
			if err != nil {
				return 0, err
			}
			a.mu.Lock()
			defer a.mu.Unlock()
			for _, n := range page.Circles {
				if listed[n] == nil {
					listed[n] = &heldCircle{Named: n}
				}
				listed[n].hubs = append(listed[n].hubs, hub)
			}
			return page.Next, nil
		})
	})
	if absent(a.lists.Hubs(), a.hubs) == nil && a.unheard != nil && a.unheard.Forgotten.IsZero() { // A hub has come back.
		a.unheard = a.logs.askUnheard(ctx, nil)
	}
	a.list, a.locks, a.format = a.lists.Hubs(), a.locking.HasPolicy(), auditFormat
	if a.self.register.Rescuing() == nil { // 0.3.1 can then check it.
		a.format = rescuesFormat - 1
	}
	return slices.SortedFunc(maps.Values(listed), func(x, y *heldCircle) int { return compareNamed(x.Named, y.Named) }), err
}

// addCircles works on a few batches at once, and spools them in order.
func (a *auditor) addCircles(ctx context.Context, circles []*heldCircle) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	batches := make(chan chan sectionRows, auditBatches-1)
	go func() {
		defer close(batches)
		for batch := range slices.Chunk(circles, auditBatch) {
			if ctx.Err() != nil {
				return
			}
			rows := make(chan sectionRows, 1)
			batches <- rows
			go func() { rows <- a.describe(ctx, batch) }()
		}
	}()
	for batch := range batches {
		rows := <-batch
		for _, i := range circleSections {
			a.out[i].add(rows[i]...)
		}
		a.accounts.add(rows[inLocks]...)
		if _, err := a.working(nil); cmp.Or(err, a.out.err()) != nil {
			fail(cmp.Or(err, a.out.err()))
		}
	}
	return context.Cause(ctx)
}

// working drops some hubs that have failed. It returns the rest, or fails if there are none.
func (a *auditor) working(failed map[*wire.Caller]error) ([]reply[wire.Done], error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hubs = slices.DeleteFunc(slices.Clone(a.hubs), func(r reply[wire.Done]) bool {
		a.failure = cmp.Or(a.failure, failed[r.caller])
		return failed[r.caller] != nil
	})
	if len(a.hubs) == 0 {
		return nil, fmt.Errorf("%w: %w", ErrNoHub, a.failure)
	}
	return a.hubs, nil
}

// fetch merges what each circle's keepers have, and any other hub that has listed it. They take turns, so
// that each sends only what those before it lacked.
func (a *auditor) fetch(ctx context.Context, batch []*heldCircle) (dossiers []*dossier.Dossier) {
	lib := newLibrary(a.pool)
	hubs, _ := a.working(nil) // With none, nothing is fetched.
	for _, c := range batch {
		kept := keepers.Of(a.list, c.Circle)
		for _, r := range hubs {
			if !slices.Contains(c.hubs, r.caller) && slices.ContainsFunc(kept, func(h org.Hub) bool { return h.Addr == r.addr }) {
				c.hubs = append(c.hubs, r.caller)
			}
		}
	}
	for turn := 0; ; turn++ {
		wants := map[*wire.Caller][]wire.Have{}
		for i, c := range batch {
			if turn < len(c.hubs) {
				hub := c.hubs[(i+turn)%len(c.hubs)]
				wants[hub] = append(wants[hub], wire.HaveOf(lib.dossier(c.Circle)))
			}
		}
		if len(wants) == 0 {
			break
		}
		_, _ = a.working(lib.fetchAll(ctx, wants))
	}
	for _, c := range batch {
		if d := lib.dossier(c.Circle); d.User() == c.User && d.Log.Len() > 0 {
			dossiers = append(dossiers, d)
		}
	}
	return dossiers
}

func (a *auditor) describe(ctx context.Context, batch []*heldCircle) (rows sectionRows) {
	dossiers := a.fetch(ctx, batch)
	heard, rescues := a.hear(ctx, dossiers), a.hearRescues(ctx, dossiers)
	for _, d := range dossiers {
		rows.addCircle(a.format, d)
		rows.addApprovals(d, rescues.approvals(d.Log.ID(), a.list.Root))
		if a.locks {
			for _, row := range bareLockRows(a.format, d) {
				rows[inLocks] = append(append(rows[inLocks], row), heard.accountRows(row)...)
			}
		}
	}
	return rows
}

// hear gets the hubs' accounts of some circles' evicted devices.
func (a *auditor) hear(ctx context.Context, dossiers []*dossier.Dossier) *testimony {
	var homes []share.Home
	for _, d := range dossiers {
		for _, row := range bareLockRows(a.format, d) {
			homes = append(homes, row.home())
		}
	}
	if !a.locks || len(homes) == 0 {
		return &testimony{}
	}
	return testimonyOf(a.list, askWorking(ctx, a, listAccounts(homes)))
}

// finish adds all that depends on which hubs have lasted, and signs.
func (a *auditor) finish() *Partial {
	now, partial := time.Now().Unix(), absent(a.list, a.hubs)
	var without []string
	if partial != nil {
		without = partial.Absent
	}
	var forgotten string
	if u := a.unheard; u != nil && !u.Forgotten.IsZero() {
		partial = partial.withUnheard(a.list, u.Forgotten, u.Unheard)
		forgotten = stamp(u.Forgotten.Unix())
	}
	a.out[inHead].add(headRows(a.self.cert, a.format, stamp(now), without, forgotten, stamp(a.since))...)
	var notices []*org.Notice
	for _, n := range a.self.register.Arrivals(nil) {
		if old := n.Time > 0 && max(n.Time, n.Heard) < a.since; !old || n.Kind != org.Enrolled && n.Kind != org.Ended && n.Kind != org.Offboarded {
			notices = append(notices, n.Notice)
		}
	}
	for row := range noticeRows(a.format, notices) {
		a.out[sectionOf[row.Kind]].add(row)
	}
	if a.locks {
		heard := &testimony{list: a.list, at: time.Unix(now, 0), absent: without}
		a.out[inWitnesses].add(heard.witnessRows()...)
		accounts := newCursor(&a.accounts, 0)
		defer accounts.stop()
		for accounts.more {
			lock := accounts.pop()
			heard.accounts = map[share.Home][]share.Signed[share.Account]{}
			for _, row := range accounts.take(func(row Row) bool { return row.Kind == rowAccount }).rows {
				heard.accounts[lock.home()] = append(heard.accounts[lock.home()], decode(row.Evidence)) // describe has checked it.
			}
			a.out[inLocks].add(heard.lockRows(a.format, lock)...)
		}
	}
	a.out[inSignature].add(Row{Kind: rowSignature, Evidence: encode(ed25519.Sign(a.self.key, auditMessage(a.out)))})
	return partial
}
