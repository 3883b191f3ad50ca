package circle

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// A step is a record in words. Keys are named: "phrase1" is an owner key,
// "admin" and "outsider" are admins, and any other name is a device.
type step struct {
	id, kind, subject string
	parents, signers  []string
}

func parseStep(line string) step {
	f := strings.Fields(line)
	s := step{id: f[0], kind: f[1], subject: f[2], signers: strings.Split(f[6], ",")}
	if f[4] != "-" {
		s.parents = strings.Split(f[4], ",")
	}
	return s
}

// byRivals reports whether a member and several phrases sign s.
func (s step) byRivals() bool { return len(s.signers) > 2 }

func isPhrase(name string) bool { return strings.HasPrefix(name, "phrase") }
func isAdmin(name string) bool  { return name == "admin" || name == "outsider" }

var keyCache sync.Map

func key(name string) ed25519.PrivateKey {
	k, ok := keyCache.Load(name)
	if !ok {
		seed := sha256.Sum256([]byte(name))
		k = ed25519.NewKeyFromSeed(seed[:])
		keyCache.Store(name, k)
	}
	return k.(ed25519.PrivateKey)
}

func id(name string) DeviceID { return IDOf(key(name)) }
func pub(name string) org.Key { return org.KeyOf(key(name)) }

var (
	testKEM = must.Get(hpke.MLKEM768X25519().NewPrivateKey(make([]byte, 32))).PublicKey().Bytes()
	admins  = map[string]*org.Cert{
		"admin":    must.Get(org.CertifyAdmin(key("root"), "admin", pub("admin"))),
		"outsider": must.Get(org.CertifyAdmin(key("other root"), "outsider", pub("outsider"))),
	}
	enrolment = must.Get(org.Enrol(strings.NewReader(strings.Repeat("e", 32)), admins["admin"], key("admin"), "user", nil))
)

// A history turns steps into signed records, whether or not they are valid.
type history struct {
	circle ID
	ids    map[string]RecordID
	raw    map[string][]byte
	// unenrolled is set, before the first step, for a circle that is in no organisation.
	unenrolled bool
}

func newHistory(lines ...string) *history {
	h := &history{ids: map[string]RecordID{}, raw: map[string][]byte{}}
	h.write(lines...)
	return h
}

const base = `r1 found A after - by A,phrase1
r2 join B after r1 by A,phrase1
r3 join C after r2 by A,phrase1
r4 join L after r3 by A,phrase1`

func baseHistory(lines ...string) *history {
	return newHistory(append(strings.Split(base, "\n"), lines...)...)
}

func (h *history) write(lines ...string) {
	for _, line := range lines {
		h.add(parseStep(line))
	}
}

func (h *history) add(s step) {
	// The time keeps two steps that say the same thing from being one record.
	d := &Draft{Body: Body{Circle: h.circle, Subject: id(s.subject), Time: int64(len(h.ids))}}
	for k := Found; k <= Phrase; k++ {
		if k.String() == s.kind {
			d.Kind = k
		}
	}
	for _, p := range s.parents {
		d.Parents = append(d.Parents, h.ids[p])
	}
	slices.SortFunc(d.Parents, Compare)
	var keys []ed25519.PrivateKey
	if d.Kind != Evict {
		keys = append(keys, key(s.subject))
	}
	if d.grantsDevice() {
		d.Name, d.KEM = s.subject, testKEM
	}
	if d.Kind == Found && !h.unenrolled {
		d.Cert, keys = enrolment.Cert, append(keys, enrolment.Key)
	}
	for _, name := range s.signers {
		switch {
		case isPhrase(name) && s.byRivals():
			d.Rivals = sortedKeys(append(d.Rivals, pub(name)))
		case isPhrase(name):
			d.Owner = pub(name)
		case isAdmin(name):
			d.Cert = admins[name]
		case d.Kind != Found && d.Kind != Leave:
			d.Member = id(name)
		}
		keys = append(keys, key(name))
	}
	if err := d.Sign(keys...); err != nil {
		panic(err)
	}
	if h.ids[s.id], h.raw[s.id] = d.ID(), d.Marshal(); d.Kind == Found {
		h.circle = ID(d.ID())
	}
}

func (h *history) records(ids ...string) (records [][]byte) {
	for _, id := range ids {
		records = append(records, h.raw[id])
	}
	return records
}

// log returns the base records and the named ones, which must all be valid.
func (h *history) log(ids ...string) *Log {
	return must.Get(Empty(h.circle).Merge(h.records(append([]string{"r1", "r2", "r3", "r4"}, ids...)...)))
}

func memberNames(l *Log) string {
	var names []string
	for _, d := range l.Members() {
		names = append(names, d.Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}
