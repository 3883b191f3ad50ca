package directory

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/org"
)

// A moment ties the stopwatch to the calendar.
type moment struct {
	ran      time.Duration
	calendar time.Time
}

// moment needs the lock.
func (d *Directory) moment() moment { return moment{d.watch.read(), d.Now()} }

// date returns when the stopwatch will have some reading, if the server keeps running.
func (m moment) date(reading time.Duration) int64 { return m.calendar.Add(reading - m.ran).Unix() }

// A queue has the stopwatch's readings at the last offboardings, done or planned: one hour's worth.
type queue []time.Duration

// book returns when someone whose grace ends at some reading can be offboarded within the cap.
func (d *Directory) book(q *queue, name string, at time.Duration) time.Duration {
	if !d.staff.IsEnrolled(name) {
		return at
	}
	if over := len(*q) - d.PerHour; over >= 0 {
		at, *q = max(at, (*q)[over]+time.Hour), (*q)[over+1:]
	}
	*q = append(*q, at)
	return at
}

// A leaver is a name whose suspension by the directory is in force.
type leaver struct {
	org.Turn // as published
	place    int
	entry    userName
	ripe     time.Duration // when the grace ends
	due      int64         // what Turn.Due should be
}

// A plan sorts the leavers.
type plan struct {
	moment
	waiting    []leaver // in order
	spared     []leaver // not to be offboarded after all
	reinstated []leaver // under another of their names
	offboarded []leaver // but not yet marked as done
}

// spares reports whether the devices under a leaver's name may be someone else's, or from a later stay.
func (d *Directory) spares(r *record, n userName) bool {
	return n.Done || n.Freed || n.DoneBy != 0 && d.staff.Offboardings(n.Name) >= n.DoneBy || d.staff.HasReturned(n.Name) || d.hasLostName(r, n)
}

func (d *Directory) plan() plan {
	d.mu.Lock()
	p, records := plan{moment: d.moment()}, slices.Collect(d.people.all)
	q := queue(slices.Clone(d.watch.Recent))
	d.mu.Unlock()

	ended := func(n userName) bool { s := d.staff.Standing(n.Name); return !s.Suspended() || s.Number != n.Turn }
	for _, r := range records {
		if r.Active || r.pending() {
			continue
		}
		doubtful := slices.ContainsFunc(r.Names, func(n userName) bool { return !n.Freed && ended(n) })
		reinstated := doubtful && slices.ContainsFunc(r.Names, func(n userName) bool {
			s := d.staff.Standing(n.Name)
			return !n.Freed && n.Turn != 0 && s.Number == n.Turn && !s.Suspended()
		})
		for _, n := range r.Names {
			// A longer grace counts for everyone, and a shorter one only from now on.
			l := leaver{Turn: d.staff.Standing(n.Name).Turn, place: r.place, entry: n, ripe: n.Since + max(n.Grace, d.Grace)}
			switch gone := d.staff.IsOffboarded(n.Name); {
			case ended(n) || gone && n.Done:
			case gone:
				p.offboarded = append(p.offboarded, l)
			case reinstated:
				p.reinstated = append(p.reinstated, l)
			case doubtful || d.spares(r, n):
				p.spared = append(p.spared, l)
			default:
				p.waiting = append(p.waiting, l)
			}
		}
	}
	slices.SortFunc(p.waiting, func(a, b leaver) int {
		return cmp.Or(cmp.Compare(a.ripe, b.ripe), cmp.Compare(a.place, b.place), cmp.Compare(a.entry.Claim, b.entry.Claim))
	})
	for i, l := range p.waiting {
		p.waiting[i].due = p.date(d.book(&q, l.Name, max(l.ripe, p.ran)))
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue = q
	return p
}

// leastSlip is the error, in seconds, under which no date is corrected.
const leastSlip = 60

// corrections returns the turns whose published dates are wrong. Each costs room in
// the register, so a date may be out by a tenth of the time that is left.
func (p plan) corrections(slips bool) (turns []org.Turn) {
	now := p.calendar.Unix()
	for _, l := range slices.Concat(p.spared, p.waiting) {
		slip := max(l.due-l.Due, l.Due-l.due)
		lapsed := l.Due <= now && l.due > now+leastSlip
		if (l.due == 0) != (l.Due == 0) || lapsed || slips && slip > max(leastSlip, (l.due-now)/10) {
			l.Due = l.due
			turns = append(turns, l.Turn)
		}
	}
	return turns
}
