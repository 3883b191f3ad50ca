package circle

import (
	"maps"
	"slices"
)

// A twin is the membership rule read word for word, over names instead of
// keys. It shares no code with the fold, and keeps no index or cached answer.
type twin map[string]step

func (w twin) past(s step) twin {
	p := twin{}
	for queue := slices.Clone(s.parents); len(queue) > 0; queue = queue[1:] {
		if _, seen := p[queue[0]]; !seen {
			p[queue[0]] = w[queue[0]]
			queue = append(queue, w[queue[0]].parents...)
		}
	}
	return p
}

func (w twin) has(id string) bool { _, ok := w[id]; return ok }

func (w twin) any(f func(step) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(w)), f)
}

func (s step) grants(key string) bool {
	if s.kind == "found" {
		return slices.Contains(s.signers, key)
	}
	return s.subject == key && (s.kind == "join" || s.kind == "phrase")
}

func (w twin) knows(key string) bool { return w.any(func(g step) bool { return g.grants(key) }) }

func (w twin) revokes(r step, key string) bool {
	if isPhrase(key) {
		return r.kind == "phrase" && w.past(r).knows(key)
	}
	return r.subject == key && (r.kind == "leave" || r.kind == "evict")
}

// carries reports whether g makes key live.
func (w twin) carries(g step, key string) bool {
	return g.grants(key) && !w.any(func(r step) bool { return w.revokes(r, key) && !w.past(g).has(r.id) }) && !w.void(g)
}

func (w twin) live(key string) bool { return w.any(func(g step) bool { return w.carries(g, key) }) }

func (w twin) void(g step) bool {
	then := w.past(g)
	return g.kind != "found" && slices.ContainsFunc(g.signers, func(key string) bool {
		if isAdmin(key) {
			return false
		} else if isPhrase(key) && g.byRivals() {
			return w.any(func(r step) bool {
				return r.kind == "phrase" && r.id != g.id && !then.has(r.id) && !w.past(r).has(g.id)
			})
		}
		raced := w.any(func(r step) bool {
			return r.kind != "leave" && r.id != g.id && w.revokes(r, key) && !then.has(r.id) && !w.past(r).has(g.id)
		})
		return raced || !then.any(func(right step) bool { return then.carries(right, key) && !w.void(right) })
	})
}

// rivals returns the phrases of the void changes that precede no sound one.
func (w twin) rivals() (keys []string) {
	for _, p := range w {
		settles := func(q step) bool { return q.kind == "phrase" && w.past(q).has(p.id) && !w.void(q) }
		if p.kind == "phrase" && w.void(p) && !w.any(settles) {
			keys = append(append(keys, p.subject), p.signers[1:]...)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// valid judges a step that has the right sorts of signer for its kind.
func (w twin) valid(s step) bool {
	then := w.past(s)
	switch {
	case s.byRivals():
		return then.live(s.signers[0]) && !then.knows(s.subject) && slices.Equal(s.signers[1:], then.rivals()) &&
			!then.any(func(g step) bool { return g.kind == "phrase" && then.live(g.subject) })
	case slices.ContainsFunc(s.signers, func(key string) bool { return !isAdmin(key) && !then.live(key) }):
		return false
	case s.kind == "evict":
		return then.knows(s.subject)
	case s.kind == "phrase":
		return !then.knows(s.subject)
	}
	return s.kind != "join" || !slices.Contains(s.signers, s.subject)
}
