package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/rules/standby"
)

// This file has the invariants of journal/standby.md that speak of inventories.

// smallFile is the size of all that the simulator's users write but their large files.
const smallFile = 1 << 10

func (w *world) hasInventories() bool { return w.depots != nil && w.depots.inventories > 0 }

func (w *world) isInventory(s *parcel.Sealed) bool {
	return w.hasInventories() && slices.ContainsFunc(w.standbys, func(by *standby.Keys) bool { return slipFor(s, by.ID) >= 0 })
}

func isInventoryLabel(label []byte) bool {
	_, err := inventory.ParseLabel(label)
	return err == nil
}

// inventoryLabel returns nil for any other parcel.
func (w *world) inventoryLabel(s *parcel.Sealed) *inventory.Label {
	for _, by := range w.standbys {
		if i := slipFor(s, by.ID); i >= 0 {
			label, _, _ := parcel.NewOpener(by.ID, by.KEM).Open(must.Get(parcel.Parse(s.Data)), s.Slips[i])
			return must.Get(inventory.ParseLabel(label))
		}
	}
	return nil
}

// hasInventoried reports whether a device that has lost its disk may find a version in an inventory of its own.
func (p *process) hasInventoried(dot causal.Dot) bool {
	return p.w.hasInventories() && p.w.watch.twin[dot].firstOn[p.device] < max(p.lostAt, p.killedAt)
}

// checkAddition judges an inventory's parcel as it leaves. One that completes a fresh inventory ends the pledge of what that does not keep.
func (v *visit) checkAddition(s *parcel.Sealed) {
	w, label := v.w, v.w.inventoryLabel(s)
	w.counts["inventory added to"]++
	if slices.ContainsFunc(s.Slips, func(s parcel.Slip) bool { return s.To != v.id() && !v.seen.Serves(s.To) }) {
		w.fail(Sealed, "%v has sealed its inventory for other than the standbys that serve", v.device)
	} else if w.rehearsal {
		return
	}
	w.depots.additions = append(w.depots.additions, addition{w.now, replica.Frontier(v.replica), label.End})
	kept := label.Kept
	for _, base := range must.Get(parcel.Parse(s.Data)).Bases {
		kept = kept.Union(w.depots.kept[base])
	}
	if w.depots.kept[s.ID] = kept; label.Complete && v.pledged != nil && v.stolen == nil {
		x, had := v.pledged, len(v.pledged.kept)
		x.kept = slices.DeleteFunc(x.kept, func(e folder.Entry) bool { return !kept.Has(e.Dot) })
		x.whole = x.whole && len(x.kept) == had
	}
}

// A pledge is what a device had as it said that its inventory was up to date.
type pledge struct {
	headers causal.Set
	// kept has the files that it keeps. whole says that it keeps all of them, and that no change waited.
	kept  []folder.Entry
	whole bool
}

// pledge returns nil if the device says no such thing. It requires that the small files of the last days are kept.
func (p *process) pledge() *pledge {
	w, status := p.w, p.replica.Status()
	if in := status.Inventory; in.Busy || in.At.IsZero() || in.Refusal != nil || status.Depot.Open == 0 || status.State != circle.Member.String() {
		return nil
	}
	w.counts["inventory up to date"]++
	x, kept, held := &pledge{headers: replica.Frontier(p.replica)}, replica.Inventoried(p.replica), replica.Held(p.replica)
	must.Get(0, p.replica.View(func(t *folder.Tree) { x.whole = len(t.Waiting) == 0 }))
	for _, e := range p.files() {
		recent := p.replica.Now().Sub(time.Unix(0, e.Version.Time)) < inventory.Recent
		switch {
		case kept.Has(e.Dot):
			x.kept = append(x.kept, e)
		case e.Content.Size < smallFile && recent && held.Has(e.Dot) && !p.everMetered && !p.lacks(e.Content) && e.Content.Stored() && e.Version.Role == folder.Edit:
			w.fail(Kept, "%v's inventory does not keep %s, which is small and new", p.device, e.Path)
		default:
			x.whole = false
		}
	}
	return x
}

func (m *mishap) notePledge(d *device) {
	if d.working() && d.proc.replica != nil {
		if x := d.proc.pledge(); x != nil {
			d.pledged = x
		}
	}
}

// checkSeries requires that no member has more than three inventories beside the one that it is writing.
func (w *world) checkSeries() {
	for _, k := range w.depots.keepers {
		count := map[circle.DeviceID]int{}
		for _, s := range k.Parcels() {
			if p := must.Get(parcel.Parse(s.Data)); w.isInventory(s) && len(p.Bases) == 0 {
				if count[p.Depositor]++; count[p.Depositor] == 2 {
					w.counts["inventory begun afresh"]++
				} else if count[p.Depositor] > 4 {
					w.fail(Running, "%.6s has %d inventories", p.Depositor, count[p.Depositor])
				}
			}
		}
	}
}

// checkTaken requires that a machine has all the names that were pledged, and with the true times no change of a thief's.
func (m *mishap) checkTaken(machine *device) {
	headers := replica.Frontier(machine.proc.replica)
	for _, d := range m.devices {
		if x := d.pledged; x != nil && !headers.Includes(x.headers) {
			m.fail(Kept, "%v lacks %v, which %v had called inventoried", machine, x.headers.Minus(headers), d)
		}
	}
	for _, s := range m.ledger.saves {
		if s.thiefs && !m.late && len(headers.Intersect(s.versions)) > 0 {
			m.fail(Sealed, "%v has taken %v, made after the theft", machine, s)
		}
	}
}

// checkPledges lets a machine fetch. It must then open each file that was kept, or show what has replaced that.
func (m *mishap) checkPledges(machine *device) {
	machine.fuse.crashIn = 0
	m.wakeUp(machine)
	if m.run(shiftTime); m.failure != nil {
		return
	}
	p := machine.proc
	for _, d := range m.devices {
		x := d.pledged
		d.pledged = nil
		if at := m.lost[d.id()]; m.desktop != nil && d.removedAt > 0 && d.removedAt < machine.joinedAt && genesis.Add(m.now).Sub(at) > depot.RemovedAfter {
			continue // Its inventory has had its time, and the members' keep only what is recent.
		}
		for i := 0; x != nil && i < len(x.kept); i++ {
			e, lacks := x.kept[i], p.lacks(x.kept[i].Content)
			must.Get(0, p.replica.View(func(t *folder.Tree) {
				switch m.counts["check of a kept file"]++; {
				case t.Replaced(e.Dot) || t.Get(e.Dot) == nil:
				case lacks:
					m.fail(Kept, "%v cannot open %s (%v), which %v had called kept", machine, e.Path, e.Dot, d)
				case x.whole && !t.Shown.Has(e.Dot):
					m.fail(Kept, "%v does not list %s (%v), as %v did", machine, e.Path, e.Dot, d)
				}
			}))
		}
	}
}

// checkBeliefs requires that none is left in a circle that has settled. It plays the owner, who restarts a device that asks for that.
func (w *world) checkBeliefs(survivors []*device) *problem {
	for _, d := range survivors {
		if !w.hasInventories() {
			break
		} else if in := d.proc.replica.Status().Inventory; in.Recanted > 0 {
			w.note(d, "restart to recant")
			d.proc.shutDown()
			return problemf(Same, "%v never takes back what nobody has", d)
		} else if in.Believed+in.Fetching > 0 {
			return problemf(Same, "%v still believes %d marks, and fetches %d files", d, in.Believed, in.Fetching)
		}
	}
	return nil
}

// checkNothingHidden requires that a rescue has left no edit in effect that nobody has.
func (m *mishap) checkNothingHidden() {
	survivors, edits := m.survivors(), []*folder.Version(nil)
	must.Get(0, m.anchor.proc.replica.View(func(t *folder.Tree) { edits = slices.Collect(t.Each(t.Shown)) }))
	for _, v := range edits {
		first := m.watch.twin[v.Dot].firstOn
		ordinary := m.desktop != nil && first[m.desktop] > 0 && !slices.ContainsFunc(m.devices, func(d *device) bool {
			return d.joinedAt > 0 && first[d] > 0 && first[d] < first[m.desktop]
		})
		if v.Kind == folder.File && v.Role == folder.Edit && !ordinary && !m.ledger.texts[v.Content.Sum].heldByAny(survivors) {
			m.fail(Kept, "%s (%v) is listed on an inventory's word, and nobody has it", v.Name, v.Dot)
		}
	}
}

// checkLastRescue tries what would become of a circle that has settled, if all of its devices were off. A rescue must give the folder.
func (w *world) checkLastRescue() {
	i := slices.IndexFunc(w.standbys, func(s *standby.Keys) bool { return w.hub.log.Serves(s.ID) })
	if w.failure != nil || i < 0 || !w.hasInventories() {
		return
	}
	var kept []folder.Entry
	w.useOnly(w.depots.keepers[0])
	w.await(w.now+2*settleWithin, func() *problem {
		kept = nil
		for _, d := range w.survivors() {
			x := d.proc.pledge()
			if x == nil {
				return problemf(Running, "%v's inventory is never up to date: %+v", d, d.proc.replica.Status().Inventory)
			}
			kept = append(kept, x.kept...)
		}
		return nil
	})
	if w.failure != nil {
		return
	}
	r := w.rehearse(nil)
	defer r.dismiss()
	w.counts["last rescue"]++
	d := w.rehearseRescue(r, &taking{by: w.standbys[i]})
	if d == nil {
		return
	}
	ours, want := d.listing(), w.anchor.listing()
	var waiting, given causal.Set
	must.Get(0, w.anchor.proc.replica.View(func(t *folder.Tree) { waiting = slices.Clone(t.Waiting) }))
	must.Get(0, d.proc.replica.View(func(t *folder.Tree) {
		// An inventory may still keep or mark what the members have lost, and its mark does not undo a waiver.
		given = waiting.Minus(t.Waiting).Union(t.Waiting.Minus(waiting).Intersect(w.watch.twin.waived()))
	}))
	same := slices.EqualFunc(ours, want, sameEntry)
	if len(given) > 0 {
		w.counts["last rescue differs by a lost save"]++
		same = slices.Equal(w.watch.twin.untouched(ours, given), w.watch.twin.untouched(want, given))
	}
	if !same {
		w.fail(Same, "a last rescue (%+v) shows %v, and the members %v", d.taken, names(ours), names(want))
	}
	for _, e := range kept {
		if d.proc.lacks(e.Content) {
			w.fail(Kept, "a last rescue cannot open %s (%v), which is called kept", e.Path, e.Dot)
		}
	}
}

// untouched returns the current versions of the files that some others neither change nor replace. Their names are left out, since those may contest them.
func (t twin) untouched(entries []folder.Entry, by causal.Set) (dots causal.Set) {
	touched := map[folder.FileID]bool{}
	for d := range by.All() {
		touched[t[d].file] = true
		for old := range t.under(d).All() {
			touched[t[old].file] = true
		}
	}
	for _, e := range files(entries) {
		if !touched[e.File] {
			dots.Add(e.Dot)
		}
	}
	return dots
}

// rehearseRescue returns a machine that has been rescued in r, with every device off, or nil after a failure.
func (w *world) rehearseRescue(r *world, x *taking) *device {
	seed := bytes.Repeat([]byte{200}, 32)
	d := r.addDevice()
	d.key, d.kems = ed25519.NewKeyFromSeed(seed), []hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().NewPrivateKey(seed))}
	r.setHubLog(w.joinedBy(x.by, w.hub.log, d))
	must.Get(0, replica.Join(d.disk.Mount(), d.tenure, r.hub.log))
	r.run(time.Second)
	d.taking = x
	r.start(d)
	if r.run(shiftTime); r.failure != nil {
		w.fail(r.failure.Check, "in a last rescue, %s", r.failure.Detail)
		return nil
	}
	w.tracef("the rescued machine is %s", replica.Describe(d.proc.replica))
	return d
}

// An addition is a parcel of an inventory as it left. headers has all that its device had, whatever the parcel says.
type addition struct {
	at      time.Duration
	headers causal.Set
	ends    bool
}

// checkCut requires that a lone device's inventory, taken up to any time, is admitted whole, and gives headers that the device had at some moment.
func (w *world) checkCut(author *device, at time.Duration) {
	r := w.rehearse(nil)
	defer r.dismiss()
	d := w.rehearseRescue(r, &taking{w.standbys[0], map[circle.DeviceID]time.Time{author.id(): genesis.Add(at)}})
	if d == nil {
		return
	}
	var got causal.Set
	for dot := range replica.Frontier(d.proc.replica).All() {
		if _, theirs := w.watch.twin[dot]; theirs {
			got.Add(dot)
		}
	}
	had := func(a addition) bool { return a.at < at && slices.Equal(a.headers, got) }
	if w.counts["check of a cut"]++; d.taken.Damaged || len(got) > 0 && !slices.ContainsFunc(w.depots.additions, had) {
		w.fail(Honest, "a rescue up to %v (%+v) has the headers %v, which %v never had", at, d.taken, got, author)
	} else if d.taken.Inventories > 0 {
		w.counts["cut that gives a folder"]++
	}
}
