package depot

// A deposit reaches the other keepers a moment later, or much later behind an import on a slow link. So a member that
// must have all that was deposited by now polls: it is answered once every other keeper has given what it held since.

import (
	"slices"

	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
)

// A poll is a member's latest that has no answer. The account's lock guards it.
type poll struct {
	answer parcel.Polled
	// after is the number of the last visit that began before it.
	after   uint64
	awaited []org.Key
}

// beginPoll takes the place of any earlier poll of the talk's.
func (t *talk) beginPoll(f *parcel.Poll) {
	a := t.account
	others, _ := a.depot.hub.Keepers(a.id)
	a.mu.Lock()
	defer a.mu.Unlock()
	t.poll = &poll{answer: parcel.Polled{Number: f.Number}, after: a.visits.Load(), awaited: slices.Clone(others)}
	a.depot.passer.orderAll(routeKey{pull: true}, a, 0, func(r *route, _ *errand) {
		if r.pause > 0 {
			t.poll.strike(r.hub, r.noDepot)
		}
	})
	t.wake()
}

// strike ends the wait for a keeper, which has given all that it has, or cannot be asked.
func (p *poll) strike(keeper org.Key, gave bool) {
	if i := slices.Index(p.awaited, keeper); i >= 0 {
		p.awaited, p.answer.Short = slices.Delete(p.awaited, i, i+1), p.answer.Short || !gave
	}
}

// answerPoll is called with the account's lock.
func (t *talk) answerPoll() {
	if t.poll == nil {
		return
	}
	d := t.account.depot
	others, _ := d.hub.Keepers(t.account.id)
	for _, keeper := range slices.Clone(t.poll.awaited) {
		if d.isSilent(keeper) || !slices.Contains(others, keeper) {
			t.poll.strike(keeper, false)
		}
	}
	if conversation, ok := t.party.(*rules.Conversation); ok && len(t.poll.awaited) == 0 {
		conversation.Answer(&t.poll.answer)
		t.poll = nil
	}
}

// noteGiven says that a keeper has given all that it held as a numbered visit began. A later poll needs another visit.
func (a *account) noteGiven(keeper org.Key, visit uint64) {
	again := false
	a.eachPoll(func(p *poll) {
		if visit > p.after {
			p.strike(keeper, true)
		}
		again = again || slices.Contains(p.awaited, keeper)
	})
	if again {
		a.depot.passer.ask(keeper, a)
	}
}

// noteRefused says that a keeper has not let this one collect. With no depot, it has nothing to give.
func (a *account) noteRefused(keeper org.Key, noDepot bool) {
	a.eachPoll(func(p *poll) { p.strike(keeper, noDepot) })
}

func (a *account) eachPoll(f func(*poll)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.eachTalk(func(t *talk) {
		if t.poll != nil {
			f(t.poll)
			t.wake()
		}
	})
}

// noteVisit takes the code with which this keeper has ended a visit. A second in a row that finds bytes missing shows that the other
// cannot give all that it lists, as when its store fails. After one, a parcel may only have gone meanwhile.
func (a *account) noteVisit(keeper org.Key, code parcel.Code) {
	if code == parcel.TooLarge { // A bulk visit follows.
		return
	}
	others, _ := a.depot.hub.Keepers(a.id)
	a.mu.Lock()
	was := a.shortfalls[keeper]
	switch {
	case code == 0:
		delete(a.shortfalls, keeper)
	case code == parcel.Missing && a.shortfalls == nil:
		a.shortfalls = map[org.Key]int{keeper: 1}
	case code == parcel.Missing:
		a.shortfalls[keeper]++
	}
	wanting := a.isWanting(keeper)
	if was > 0 {
		a.reckon(others)
	}
	a.mu.Unlock()
	if wanting {
		a.noteRefused(keeper, false)
	}
}

// isWanting reports whether a hub holds something that it cannot give. The caller holds the lock.
func (a *account) isWanting(hub org.Key) bool { return a.shortfalls[hub] >= 2 }
