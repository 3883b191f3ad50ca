package share

import "slices"

// clockSlack is how far a hub's clock may be ahead, and its times still be believed.
const clockSlack = Time(5 * 60_000)

// withoutFuture leaves out what is dated after now, and reports whether that may hide an unlock.
func withoutFuture(accounts []Account, now Time) (believed []Account, misdated bool) {
	believed, limit := slices.Clone(accounts), now+clockSlack
	for i := range believed {
		a := &believed[i]
		for _, o := range []*Opening{&a.Released, &a.Running} {
			if o.Time > limit {
				*o, misdated = Opening{}, true
			}
		}
		if a.Heard > limit {
			a.Heard = now
		}
		for _, t := range []*Time{&a.Since, &a.Refused} {
			if *t > limit {
				*t = 0
			}
		}
	}
	return believed, misdated
}

// certain returns the latest time that some opening is known not to precede. A hub dates what
// it reads, which after a pause is too late. No spell is opened after it has been heard to end.
func certain(accounts []Account) (latest Time) {
	ended := map[SpellName]Time{}
	for _, a := range accounts {
		l, err := a.Locked.Open()
		if first, ok := ended[l.Spell]; err == nil && l.Home == a.Home && (!ok || a.Heard < first) {
			ended[l.Spell] = a.Heard
		}
	}
	for _, a := range accounts {
		o := a.Last()
		if a.Paused != 0 {
			o.Time = min(o.Time, a.Paused)
		}
		if end, ok := ended[o.Spell]; ok {
			o.Time = min(o.Time, end)
		}
		latest = max(latest, o.Time)
	}
	return latest
}
