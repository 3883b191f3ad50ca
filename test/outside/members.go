package outside

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockbox/test/trace"
)

func (r *run) join(m, sponsor *machine) {
	r.restore(sponsor)
	var invite struct{ Code string }
	var joined struct{ Device string }
	start := r.now()
	sponsor.JSON(&invite, "invite")
	m.JSON(&joined, "join", invite.Code, "--name", m.Name)
	m.id, m.backups, m.restored = joined.Device, nil, false
	r.noteMembership(trace.Membership{Span: r.since(start), Kind: trace.Join, By: sponsor.Name}, m)
	r.start(m)
	r.members = append(r.members, m)
	r.removed = slices.DeleteFunc(r.removed, func(other *machine) bool { return other == m })
	if r.load != nil {
		r.addClients(m)
	}
}

// rejoin brings back a removed machine with its files, or else adds a new one.
func (r *run) rejoin() {
	r.restore(nil)
	if len(r.removed) == 0 {
		r.join(r.newMachine(), pick(r.rng, r.members))
	} else {
		r.join(pick(r.rng, r.removed), pick(r.rng, r.members))
	}
}

// interruptJoin restarts a newcomer several times before it can have filled.
func (r *run) interruptJoin() {
	r.rejoin()
	r.stutter(r.kill(r.members[len(r.members)-1]))
}

func (r *run) remove(m *machine, how trace.Membership) {
	r.noteMembership(how, m)
	r.members = slices.DeleteFunc(r.members, func(other *machine) bool { return other == m })
	r.removed = append(r.removed, m)
}

// evict has a member evict another, which goes on running, as do its clients.
func (r *run) evict() {
	pair := some(r.rng, r.members, 2)
	r.evictOn(pair[0], pair[1])
}

func (r *run) evictOn(by, target *machine) {
	if by.paused || by.locked {
		r.restore(by)
	}
	start := r.now()
	if answer := by.Try(nil, "evict", target.id, "--yes"); answer.Status != 0 && answer.Status != 3 {
		r.t.Fatalf("%s cannot evict %s: %s", by.Name, target.Name, answer.Stderr)
	}
	r.remove(target, trace.Membership{Span: r.since(start), Kind: trace.Evict, By: by.Name})
	note(r, &r.trace.Sightings, trace.Sighting{Span: r.since(start), Node: by.Name, Evicted: map[string]string{target.id: target.Name}})
}

// fork evicts a device on one side of a partition while it admits another on
// its own. The newcomer is then held, until the audit invites it again.
func (r *run) fork() {
	i := r.rng.IntN(len(r.members))
	sponsor, by, newcomer := r.members[i], r.members[(i+1)%len(r.members)], r.newMachine()
	r.cut(true, sponsor, newcomer)
	r.evictOn(by, sponsor)
	start := r.now()
	r.join(newcomer, sponsor)
	r.remove(newcomer, trace.Membership{Span: r.since(start), Kind: trace.Void, By: sponsor.Name})
	time.Sleep(2 * r.Step)
}

// thief starts a removed device on a copy of its home from before it heard.
func (r *run) thief() {
	for _, m := range r.removed {
		if len(m.backups) > 0 {
			r.loseDisk(m, true)
			r.start(m)
			r.addClients(m)
			return
		}
	}
	r.evict()
}

func (r *run) leave() {
	r.restoreAll()
	m, start := pick(r.rng, r.members), r.now()
	r.world.Eventually(m.Name+" has left", func() error {
		if answer := m.Try(nil, "leave", "--yes"); answer.Status != 0 {
			return errors.New(answer.Stderr)
		}
		return nil
	})
	r.remove(m, trace.Membership{Span: r.since(start), Kind: trace.Leave, By: m.Name, HandedOver: true})
}

func (r *run) usePhrase(phrase string) {
	r.phrases = append(r.phrases, phrase)
	r.world.WriteFile("phrase", phrase)
}

// newPhrase replaces the owner's phrase on one member, which is then killed.
func (r *run) newPhrase() {
	m := pick(r.rng, r.members)
	r.restore(m)
	var replaced struct{ Phrase string }
	if answer := m.Try(nil, "phrase", "--json", "--yes"); answer.Status != 0 || json.Unmarshal([]byte(answer.Stdout), &replaced) != nil {
		r.t.Fatalf("%s cannot replace the phrase: %s", m.Name, answer.Stderr)
	}
	r.usePhrase(replaced.Phrase)
	r.kill(m)
}

// usurp has a member try to evict another with no phrase, and with each old one.
// It reports whether any attempt got another answer than a refusal.
func (r *run) usurp(m *machine) bool {
	target := r.members[(slices.Index(r.members, m)+1)%len(r.members)]
	return slices.ContainsFunc(append([]string{""}, r.phrases[:len(r.phrases)-1]...), func(phrase string) bool {
		body := fmt.Appendf(nil, `{"device": %q, "phrase": %q}`, target.id, phrase)
		return m.request(http.MethodPost, "evict", "", "", body).outcome != trace.WrongPhrase
	})
}
