package admin

// After all of a circle's keepers have lost their disks, only the register shows that it may exist.
// One enrolment can found any number, and to the hubs their first start looks like a loss. So only an admin's word ends the doubt.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// addUnheard makes an answer about the whole fleet partial, if it may lack a circle of someone who was
// enrolled before the hubs lost their records. Only after such a loss does it call count.
func (lib *library) addUnheard(ctx context.Context, partial *Partial, count func() []*wire.Counts) *Partial {
	replies, _ := round(ctx, lib.pool.present(partial), everyHub, fullQuorum, askMemory)
	partial, since := absent(lib.lists.Hubs(), replies), lib.pool.memoryOf(replies).since()
	if !lib.self.register.EnrolledBefore(since) || lib.vouched(ctx, partial, since) {
		return partial
	} else if n, unbounded := lib.countUnheard(count(), since); n > 0 || unbounded {
		return partial.withUnheard(lib.lists.Hubs(), when(since), n)
	}
	return partial
}

// vouched reports whether an admin has vouched for a loss. If this home knows of none, it first hears the hubs' register.
func (lib *library) vouched(ctx context.Context, partial *Partial, lost int64) bool {
	if !lib.self.register.Vouched(lost) {
		_, _ = round(ctx, lib.pool.present(partial), everyHub, fullQuorum, lib.lists.tell) // Without it the answer stays partial.
	}
	return lib.self.register.Vouched(lost)
}

// countUnheard counts the users who have an enrolment from before some time, and fewer circles than their enrolments account for.
// It also reports whether any such enrolment is unended, so that nothing bounds its circles.
func (lib *library) countUnheard(parts []*wire.Counts, since int64) (n int, unbounded bool) {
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
			unbounded = unbounded || e.Time < since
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
	return n, unbounded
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

// doubtAbsence returns a function that replaces an ErrNoUser, if the hubs may have lost that user's
// circle or the register that lists them. It asks the hubs once, however many users it is given.
func (lib *library) doubtAbsence(ctx context.Context) func(user string, err error) error {
	unheard := sync.OnceValue(func() *Partial { return lib.askUnheard(ctx, nil) })
	unrefilled := sync.OnceValue(func() *Partial { return lib.pool.recallWithout(ctx, nil).withRegister(nil) })
	return func(user string, err error) error {
		if !errors.Is(err, ErrNoUser) {
			return err
		}
		var doubt *Partial
		if entries := lib.self.register.Entries(user); len(entries) == 0 {
			doubt = unrefilled()
		} else if p := unheard(); p.forgetful() && slices.ContainsFunc(entries, func(e register.Entry) bool { return e.Time < p.Forgotten.Unix() }) {
			doubt = p
		}
		if doubt == nil {
			return err
		}
		return fmt.Errorf("no device of %q was found, but %w", user, doubt)
	}
}

// Loss returns what makes answers about the whole fleet partial though every hub answers, or nil.
func (op *Operator) Loss(ctx context.Context) (*Partial, error) {
	if err := op.self.may(org.Admin); err != nil {
		return nil, err
	}
	partial, err := op.pool.consult(ctx)
	if err != nil {
		return nil, err
	} else if partial = op.logs.askUnheard(ctx, partial); partial != nil && len(partial.Absent) > 0 {
		return nil, fmt.Errorf("every hub must answer first: %w", partial)
	}
	return partial, nil
}

// Vouch signs that a Loss is to make answers partial no longer. The error may be an *Unheard.
func (op *Operator) Vouch(ctx context.Context, loss *Partial) error {
	notice := org.Statement{Kind: org.Vouched, Time: time.Now().Unix(), Lost: loss.Forgotten.Unix()}
	if err := op.self.register.Take(notice.SignAsAdmin(op.self.cert, op.self.key)); err != nil {
		return err
	} else if unheard := op.pool.announce(ctx); unheard != nil {
		return unheard
	}
	return nil
}
