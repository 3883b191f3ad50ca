package admin

// After all of a circle's keepers have lost their disks, only the register shows that it may exist.

import (
	"cmp"
	"context"
	"crypto/rand"
	"strconv"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// firstMetFile is in the home that founded the organisation. It is empty until that reaches a hub, and then has the time.
// Admins who are added after that get a copy.
const firstMetFile = "first-met"

func (h home) noteMeeting() {
	if data, err := disk.ReadFile(h.dir, firstMetFile); err == nil && len(data) == 0 {
		h.saveFirstMet(time.Now().Unix())
	}
}

func (h home) saveFirstMet(unix int64) {
	// Without the time, a first start counts as a loss.
	_ = disk.WriteFileVia(h.dir, rand.Text(), firstMetFile, strconv.AppendInt(nil, unix, 10))
}

func (h home) firstMet() int64 {
	data, _ := disk.ReadFile(h.dir, firstMetFile)
	unix, _ := strconv.ParseInt(string(data), 10, 64) // Zero excuses nothing.
	return unix
}

// addUnheard makes an answer about the whole fleet partial, if it may lack a circle of someone who was
// enrolled before the hubs lost their records. Only after such a loss does it call count.
func (lib *library) addUnheard(ctx context.Context, partial *Partial, count func() []*wire.Counts) *Partial {
	replies, _ := round(ctx, lib.pool.present(partial), everyHub, fullQuorum, askMemory)
	partial, since := absent(lib.lists.Hubs(), replies), lib.pool.memoryOf(replies).since()
	// To the hubs, their first start looks like a loss.
	if since <= lib.self.home.firstMet() || !lib.self.register.EnrolledBefore(since) {
		return partial
	} else if n := lib.countUnheard(count(), since); n > 0 {
		return partial.withUnheard(lib.lists.Hubs(), when(since), n)
	}
	return partial
}

// countUnheard counts the users who have an enrolment from before some time, and fewer circles than their enrolments account for.
func (lib *library) countUnheard(parts []*wire.Counts, since int64) (n int) {
	type tally struct {
		unended, kept, circles int32
		early                  bool
	}
	users := map[uint64]tally{}
	lib.self.register.EntriesWhere("", func(e register.Entry) bool { // A list of them would take far more memory.
		name := dossier.NamePrint(e.Name)
		t := users[name]
		if e.Ending == nil {
			t.unended++
		} else if t.kept = max(t.kept, int32(len(e.Ending.Kept))); len(e.Ending.Kept) == 0 {
			return false
		}
		t.early = t.early || e.Time < since
		users[name] = t
		return false
	})
	for _, part := range parts {
		for name := range part.Names.All() {
			t := users[name]
			t.circles++
			users[name] = t
		}
	}
	for _, t := range users {
		if t.early && t.circles < max(t.unended, t.kept) {
			n++
		}
	}
	return n
}

// withUnheard returns a copy of p, which may be nil.
func (p *Partial) withUnheard(list *org.HubList, forgotten time.Time, users int) *Partial {
	next := *cmp.Or(p, &Partial{Absent: []string{}, Hubs: len(list.Hubs)})
	next.Forgotten, next.Unheard = forgotten, users
	return &next
}

// askUnheard is addUnheard for an answer that has not listed every user.
func (lib *library) askUnheard(ctx context.Context, partial *Partial) *Partial {
	return lib.addUnheard(ctx, partial, func() []*wire.Counts {
		h, err := lib.takeHeadcount(ctx, nil, nil)
		if err != nil {
			return nil
		}
		return h.parts
	})
}
