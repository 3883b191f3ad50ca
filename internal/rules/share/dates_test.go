package share

import (
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

func TestNoAnswerRestsOnADateThatMayBeLate(t *testing.T) {
	const unlocked, locked, lost, late, now, future = 1000, 2000, 3000, 4000, 5000, 1 << 40
	key, spell, other := org.NewKey(), NewSpell().Name(), NewSpell().Name()
	home := Home{Device: circle.IDOf(key)}
	for name, c := range map[string]struct {
		change func(*Account)
		want   string
	}{
		"all is well":            {func(*Account) {}, No},
		"a thief unlocks":        {func(a *Account) { a.Released = Opening{Spell: other, Time: late} }, Yes},
		"a deposit is read late": {func(a *Account) { a.Running = Opening{Spell: spell, Time: late} }, Unknown},
		"a lock is read late":    {func(a *Account) { a.Heard = late }, No},
		"an unlock is to come":   {func(a *Account) { a.Released = Opening{Spell: other, Time: future} }, Unknown},
		"a lock is to come":      {func(a *Account) { a.Heard = future }, No},
		"a pause spans the loss": {func(a *Account) { a.Released, a.Paused = Opening{Spell: other, Time: late}, locked }, Unknown},
		"a pause follows it":     {func(a *Account) { a.Released, a.Paused = Opening{Spell: other, Time: now}, late }, Yes},
	} {
		list, accounts := &org.HubList{}, []Account{}
		for i := range byte(3) {
			list.Hubs = append(list.Hubs, org.Hub{Addr: string('a' + rune(i)), Key: org.Key{i}})
			accounts = append(accounts, Account{
				Hub: org.Key{i}, Home: home, Since: 1, Released: Opening{Spell: spell, Time: unlocked},
				Locked: Sign(Locked{Home: home, Spell: spell}, key), Heard: locked, Seal: Seal{Closed: First},
			})
		}
		c.change(&accounts[0])
		f := JudgeAt(now, list, home.Circle, func(org.Key) bool { return true }, accounts)
		if got := f.UnlockedSince(lost); got != c.want {
			t.Errorf("%s: the answer is %s", name, got)
		}
	}
}

func TestTooManyOpenRunsAreNeverForgotten(t *testing.T) {
	var a Account
	var runs []Run
	for i := range Time(3 * maxOpen) {
		runs = append(runs, NewRun())
		a.Begin(runs[i], 1+i)
	}
	size := len(a.Open)
	a.End(append(runs[2:], runs[0]))
	if size > maxOpen || unended([]Account{a}) == 0 {
		t.Errorf("it had %d, and has %+v", size, a.Open)
	}
}
