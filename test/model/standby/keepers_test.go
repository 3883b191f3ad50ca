//go:build !race

package standby

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// A key is a device's, a standby's or a phrase's.
type key struct {
	name    string
	private ed25519.PrivateKey
	// log is what a device knows.
	log *circle.Log
	// phrase is set for a standby, whose key comes from that and its share.
	phrase *key
	// thiefs says that the thief has it.
	thiefs bool
	// sinceLoss says that a lost device admitted it after the loss, directly or through others.
	sinceLoss bool
	// approvedOn is the day on which the helpdesk last approved a rescue for it, or zero.
	approvedOn int
}

func newKey(name string) *key {
	seed := sha256.Sum256([]byte(name))
	return &key{name: name, private: ed25519.NewKeyFromSeed(seed[:])}
}

func (k *key) id() circle.DeviceID { return circle.IDOf(k.private) }
func (k *key) public() org.Key     { return org.KeyOf(k.private) }

var (
	kem      = must.Get(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes()
	root     = newKey("root")
	helpdesk = newKey("helpdesk")
	cert     = must.Get(org.CertifyAdmin(root.private, helpdesk.name, helpdesk.public()))
)

// signed adds a record to a log, if its signers may.
func signed(l *circle.Log, d *circle.Draft, err error, signers ...*key) *circle.Log {
	if err != nil {
		return l
	}
	var keys []ed25519.PrivateKey
	for _, k := range signers {
		keys = append(keys, k.private)
	}
	return must.Get(l.Add(d, keys...))
}

func joined(l *circle.Log, k, sponsor, phrase *key) *circle.Log {
	d, err := l.Join(k.id(), k.name, kem, sponsor.id(), phrase.public())
	if k.phrase != nil {
		d, err = l.JoinStandby(k.id(), kem, sponsor.id(), phrase.public())
	}
	return signed(l, d, err, k, sponsor, phrase)
}

func evicted(l *circle.Log, k, by, phrase *key) *circle.Log {
	d, err := l.Evict(k.id(), by.id(), phrase.public())
	return signed(l, d, err, by, phrase)
}

func rephrased(l *circle.Log, next, by, old *key) *circle.Log {
	d, err := l.Phrase(next.public(), by.id(), old.public())
	return signed(l, d, err, next, by, old)
}

func union(a, b *circle.Log) *circle.Log { return must.Get(a.Restore(b.Since(a.Heads()))) }

func state(l *circle.Log, k *key) circle.State {
	d, _ := l.Device(k.id())
	return d.State
}

// live reports whether a key can sign a valid record.
func live(l *circle.Log, k *key) bool { return l.Live(k.id()) || state(l, k) == circle.Standby }

func removed(l *circle.Log, k *key) bool {
	return state(l, k) == circle.Evicted || state(l, k) == circle.Left
}

// evictable has the keys that are live or have left. A leave voids nothing, so a thief may have signed it to be overlooked.
func (w *accessWorld) evictable(l *circle.Log) []*key {
	return those(w.keys, func(k *key) bool {
		return live(l, k) || state(l, k) == circle.Left && w.broken != "who-has-left-is-not-evicted"
	})
}

// A keeper has a log, and one of the three pieces of each standby's share.
type keeper struct {
	log       *circle.Log
	suspended bool
	// ended says that it has erased its pieces.
	ended bool
}

// accessWorld is a circle, its keepers, and all the keys that anyone has made.
type accessWorld struct {
	story
	day     int
	keepers [3]*keeper
	keys    []*key // of devices and standbys
	phrase  *key   // the one that the user has
	made    int
	// accepted has the records that their writer has seen two keepers take.
	accepted *circle.Log
	thief
	// rescued has the machines that a rescue has admitted.
	rescued []*key
	// apart says that the user has revoked something out of the keepers' hearing, which may void a join.
	apart bool
	// These are as two keepers have accepted.
	suspended, offboarded bool
}

func (w *accessWorld) newKey(kind string) *key {
	w.made++
	return newKey(fmt.Sprint(kind, w.made))
}

func (w *accessWorld) newDevice(kind string) *key {
	k := w.newKey(kind)
	w.keys = append(w.keys, k)
	return k
}

func (w *accessWorld) newStandby(phrase *key) *key {
	k := w.newDevice("standby")
	k.phrase = phrase
	return k
}

func (w *accessWorld) members(l *circle.Log) []*key {
	return those(w.keys, func(k *key) bool { return l.Live(k.id()) })
}

// lost reports whether a key goes when the stolen devices are reported, with the true times.
func (w *accessWorld) lost(k *key) bool {
	return slices.Contains(w.stolen, k) || k.sinceLoss && (k.phrase == nil || w.broken != "a-standby-outlives-its-thief")
}

// served returns the standbys for which a member with some log deposits inventories.
func (w *accessWorld) served(l *circle.Log) []*key {
	return those(w.standbys(l), func(k *key) bool { return l.Serves(k.id()) || w.broken == "a-standby-outlives-its-phrase" })
}

func (w *accessWorld) standbys(l *circle.Log) []*key {
	return those(w.keys, func(k *key) bool { return state(l, k) == circle.Standby })
}

// two returns the keepers that are left while one is down.
func (w *accessWorld) two(down int) []*keeper {
	return []*keeper{w.keepers[(down+1)%3], w.keepers[(down+2)%3]}
}

func (w *accessWorld) take(k *keeper, l *circle.Log) {
	k.log = union(k.log, l)
	k.ended = k.ended || w.broken == "no-member-ends-the-circle" && len(w.members(k.log)) == 0
}

func (w *accessWorld) gossip(a, b *keeper) {
	w.take(a, b.log)
	w.take(b, a.log)
	a.suspended = a.suspended || b.suspended
	b.suspended = a.suspended
}

// offer gives some keepers a device's log, and reports whether they have all taken all of it.
func (w *accessWorld) offer(from *key, l *circle.Log, to ...*keeper) (all bool) {
	all = true
	for _, k := range to {
		heard, _ := k.log.Hear(from.id(), l.Since(k.log.Heads())) // It takes what it may.
		w.take(k, heard)
		all = all && union(heard, l).Len() == heard.Len()
	}
	if all && len(to) > 1 && !from.thiefs {
		w.accepted = union(w.accepted, l)
	}
	return all
}

// gives reports whether a keeper, having heard from another, gives its piece to a machine. That signs this very request with the phrase, or does not.
func (w *accessWorld) gives(k, other *keeper, standby, machine *key, withPhrase bool) bool {
	excused := w.broken == "sign-on-approves" && len(w.stolen) > 0 || w.broken == "a-member-needs-no-approval" && w.accepted.Live(machine.id())
	if machine.approvedOn != w.day && !excused {
		return false
	} else if w.broken == "a-keeper-asks-no-other" {
		other = k
	}
	switch l := union(k.log, other.log); {
	case k.ended, !l.Serves(standby.id()):
		return false
	case (k.suspended || other.suspended) && w.broken != "suspension-is-ignored":
		return false
	case removed(l, machine) && w.broken != "approval-outlives-an-eviction":
		return false
	}
	return withPhrase || w.broken == "the-phrase-signs-once"
}

// adminEvicts evicts, on the log of two keepers, the keys that are chosen.
func (w *accessWorld) adminEvicts(down int, chosen func(*key) bool) {
	two := w.two(down)
	l := union(two[0].log, two[1].log)
	for _, k := range w.evictable(l) {
		if chosen(k) {
			d, err := l.AdminEvict(k.id(), cert)
			l = signed(l, d, err, helpdesk)
			w.tell("the helpdesk evicts %s", k.name)
		}
	}
	w.take(two[0], l)
	w.take(two[1], l)
	w.accepted = union(w.accepted, l)
}
