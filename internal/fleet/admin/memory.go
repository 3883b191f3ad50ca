package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ErrForgotten means that a result stands, but that the hubs may have lost something which bears on it.
var ErrForgotten = errors.New("the hubs have lost their records")

// A memory is what the hubs that answer say of their own losses.
type memory struct {
	list *org.HubList
	told []*wire.Memory
	// added are those among them that joined the list on the disk that they still have.
	added map[*wire.Memory]bool
	// sites has the sites of those that have lost their logs under the present list.
	sites map[*wire.Memory]string
}

func askMemory(ctx context.Context, hub *wire.Caller) (*wire.Memory, error) {
	return wire.Call[wire.Memory](ctx, hub, &wire.Whole{})
}

func (p *hubPool) recall(ctx context.Context) (memory, error) {
	replies, err := each(ctx, p, everyHub, askMemory)
	return p.memoryOf(replies), err
}

// recallWithout asks once, and only the hubs that have just answered, so that a slow one holds up no eviction.
func (p *hubPool) recallWithout(ctx context.Context, partial *Partial) memory {
	m, err := p.recalls.ask(ctx, partial.key(), struct{}{}, func(ctx context.Context, _ []struct{}) memory {
		replies, _ := round(ctx, p.present(partial), everyHub, 1, askMemory)
		return p.memoryOf(replies)
	})
	if err != nil {
		return p.memoryOf(nil)
	}
	return m
}

// present returns the links to the hubs that an answer was not built without.
func (p *hubPool) present(partial *Partial) []*hubLink {
	return slices.DeleteFunc(slices.Clone(p.connect()), func(l *hubLink) bool {
		return partial != nil && slices.Contains(partial.Absent, l.hub.Addr)
	})
}

// passOnMemory tells the younger hubs how far back the hubs' logs go between them. Otherwise it
// would look like a loss when the last old disk goes, or a third new one comes. A hub that misses it merely stays doubtful.
func (p *hubPool) passOnMemory(ctx context.Context) {
	replies, _ := listedRound(ctx, p, everyHub, 1, askMemory)
	m := p.memoryOf(replies)
	for range len(m.list.Hubs) - len(replies) { // An absent hub vouches for nothing.
		m.told = append(m.told, &wire.Memory{Logs: math.MaxInt64})
	}
	_, _ = round(ctx, p.present(absent(m.list, replies)), everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if !slices.ContainsFunc(replies, func(r reply[wire.Memory]) bool { return r.caller == hub && r.value != nil && r.value.Logs > m.since() }) {
			return &wire.Done{}, nil
		}
		return wire.Call[wire.Done](ctx, hub, &wire.Memory{Logs: m.since()})
	})
}

func (p *hubPool) memoryOf(replies []reply[wire.Memory]) memory {
	m, byAddr := memory{list: p.lists.Hubs(), added: map[*wire.Memory]bool{}}, map[string]*wire.Memory{}
	for _, r := range replies {
		m.told, byAddr[r.addr] = append(m.told, r.value), r.value
	}
	changes := p.lists.self.register.Changes()
	m.sites = map[*wire.Memory]string{}
	for _, hub := range m.list.Hubs {
		if told := byAddr[hub.Addr]; told != nil && len(changes) > 0 && told.Logs > changes[len(changes)-1].Time {
			m.sites[told] = hub.Site
		}
	}
	for _, change := range slices.Backward(changes) {
		if len(change.Retired) > 0 { // That hub's losses now show only in the times of those that came before it went.
			break
		}
		older := slices.DeleteFunc(slices.Clone(m.told), func(told *wire.Memory) bool {
			return told.Since > change.Time || slices.ContainsFunc(change.Added, func(h org.Hub) bool { return byAddr[h.Addr] == told })
		})
		for _, hub := range change.Added {
			if told := byAddr[hub.Addr]; told != nil && onFirstDisk(hub.Key, told.Since, older) {
				m.added[told] = true
			}
		}
	}
	return m
}

// onFirstDisk reports whether a hub has met some older ones, and each first with the disk that it has had since some time.
func onFirstDisk(hub org.Key, since int64, older []*wire.Memory) (witnessed bool) {
	for _, witness := range older {
		met, ok := witness.Met[hub]
		if ok && met.Time().Unix() < since {
			return false
		}
		witnessed = witnessed || ok
	}
	return witnessed
}

// since returns the time before which all the keepers of some circle may have lost it, or 0. An added
// hub is young, but has lost nothing, so it does not count.
func (m memory) since() int64 {
	var losses []int64
	spread, bySite := len(keepers.Sites(m.list.Hubs)) >= keepers.Count, map[string]int64{}
	for _, told := range m.told {
		switch site := m.sites[told]; {
		case m.added[told]:
		case spread && site != "": // No circle had two keepers there.
			bySite[site] = max(bySite[site], told.Logs)
		default:
			losses = append(losses, told.Logs)
		}
	}
	losses = slices.AppendSeq(losses, maps.Values(bySite))
	slices.Sort(losses)
	if i := len(losses) - min(keepers.Count, len(m.list.Hubs)-len(m.added)); i >= 0 && i < len(losses) {
		return losses[i]
	}
	return 0
}

// postdates reports whether the hubs may have lost a circle of one of some enrolments.
func (m memory) postdates(enrolments []register.Entry) bool {
	return slices.ContainsFunc(enrolments, func(e register.Entry) bool { return e.Time != 0 && e.Time < m.since() })
}

// mayLackEndOf reports whether the hubs may have lost records of a circle, which some member has yet to bring back.
func (lib *library) mayLackEndOf(v *view, except ...circle.DeviceID) bool {
	if v.heardSince(math.MaxInt64, except...) { // That spares the question.
		return false
	}
	since := v.memory().since()
	return lib.self.register.Entry(v.Log.Enrolment()).Time < since && !v.heardSince(since, except...)
}

// heardSince reports whether some member is connected or has been since a time, and so has every other but those excepted.
// One alone proves nothing, since it may be as far behind as the hubs.
func (v *view) heardSince(unix int64, except ...circle.DeviceID) bool {
	silent := v.silentSince(unix)
	return len(silent) < len(v.Log.Members()) && !slices.ContainsFunc(silent, func(id circle.DeviceID) bool { return !slices.Contains(except, id) })
}

// silentSince returns the members that are not connected, and have not been since a time.
func (v *view) silentSince(unix int64) (silent []circle.DeviceID) {
	for _, d := range v.Log.Members() {
		if !slices.Contains(v.online, d.ID) && v.LastContact(d.ID) < unix {
			silent = append(silent, d.ID)
		}
	}
	return silent
}

// withRegister adds to an answer that rests on the register whether the hubs have yet to get that back.
func (m memory) withRegister(partial *Partial) *Partial {
	if len(m.told) == 0 || slices.ContainsFunc(m.told, func(told *wire.Memory) bool { return !told.Uninformed }) {
		return partial
	}
	p := *cmp.Or(partial, &Partial{Absent: []string{}, Hubs: len(m.list.Hubs)})
	p.unrefilled = true
	return &p
}

// refilledBy reports whether every hub has had an admin's ledger.
func (m memory) refilledBy(admin org.Key) bool {
	return !slices.ContainsFunc(m.told, func(told *wire.Memory) bool { return !slices.Contains(told.Refilled, admin) })
}

// checkRemembered returns an ErrForgotten if one of a user's enrolments may have founded a circle that the hubs
// have lost. One file can found any number, so a circle among the views settles it only in a run that repeats an
// earlier one, which has said so. Otherwise no run could ever succeed.
func (lib *library) checkRemembered(ctx context.Context, user string, views []*view, repeated bool) error {
	open := lib.self.register.Entries(user)
	if repeated {
		open = lib.spareEnrolments(user, views)
	}
	if len(open) == 0 {
		return nil
	}
	m, err := lib.pool.recall(ctx)
	if err != nil || !m.postdates(open) {
		return err
	}
	return fmt.Errorf("%w of before %s, or first started then, and %q may have a circle that has been off since: the hubs refuse it, and it needs this command again once it has tried to connect",
		ErrForgotten, spell(when(m.since())), user)
}

// addLoss has some views say whether the hubs may have lost the end of their logs.
func (lib *library) addLoss(views ...*view) {
	for _, v := range views {
		if lib.mayLackEndOf(v) {
			v.lostAt = v.memory().since()
		}
	}
}
