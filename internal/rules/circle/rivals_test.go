package circle

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// unenrolled returns a circle of A, B and L under phrase1.
func unenrolled() *Log {
	l := must.Get(New(key("A"), "A", testKEM, key("phrase1"), nil))
	return admit(admit(l, "B", "A", "phrase1"), "L", "A", "phrase1")
}

func admit(l *Log, name, by, phrase string) *Log {
	return must.Get(l.Add(must.Get(l.Join(id(name), name, testKEM, id(by), pub(phrase))), key(name), key(by), key(phrase)))
}

func rephrase(l *Log, next, by, old string) *Log {
	return must.Get(l.Add(must.Get(l.Phrase(pub(next), id(by), pub(old))), key(next), key(by), key(old)))
}

func expel(l *Log, name, by, phrase string) *Log {
	return must.Get(l.Add(must.Get(l.Evict(id(name), id(by), pub(phrase))), key(by), key(phrase)))
}

func both(a, b *Log) *Log { return must.Get(a.Merge(b.Since(nil))) }

// prove goes round RivalPhrase, as an altered device could.
func prove(l *Log, next, by string, phrases ...string) (*Log, error) {
	keys, rivals := []ed25519.PrivateKey{key(next), key(by)}, []org.Key{}
	for _, p := range phrases {
		keys, rivals = append(keys, key(p)), append(rivals, pub(p))
	}
	body := Body{Kind: Phrase, Circle: l.ID(), Parents: l.Heads(), Subject: id(next), Member: id(by), Rivals: sortedKeys(rivals)}
	return l.Add(&Draft{Body: body}, keys...)
}

func TestOnlyAllTheRivalPhrasesSetANewOne(t *testing.T) {
	start := unenrolled()
	changed := rephrase(start, "phrase2", "L", "phrase1")
	raced := both(changed, rephrase(start, "phrase3", "B", "phrase1"))
	crossed := both(changed, expel(start, "L", "B", "phrase1"))
	enrolled := baseHistory("p phrase phrase2 after r4 by A,phrase1", "q phrase phrase3 after r4 by B,phrase1").log("p", "q")
	all := []string{"phrase1", "phrase2", "phrase3"}
	for name, c := range map[string]struct {
		log     *Log
		by      string
		phrases []string
		works   bool
	}{
		"two changes":           {raced, "A", all, true},
		"one side's phrases":    {raced, "L", all[:2], false},
		"no old phrase":         {raced, "A", all[1:], false},
		"a stranger's phrase":   {raced, "A", []string{"phrase1", "phrase2", "phrase9"}, false},
		"a change and eviction": {crossed, "A", all[:2], true},
		"on the evicted device": {crossed, "L", all[:2], false},
		"while a phrase works":  {changed, "A", all[:2], false},
		"in an enrolled circle": {enrolled, "A", all, false},
	} {
		l, err := prove(c.log, "phrase4", c.by, c.phrases...)
		if (err == nil) != c.works || must.Get(Parse(l.Marshal())).IsOwner(pub("phrase4")) != c.works {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAThiefGainsNothingByRivalsOfTheirOwn(t *testing.T) {
	start := unenrolled()
	thief := both(rephrase(start, "phrase2", "L", "phrase1"), rephrase(start, "phrase3", "L", "phrase1"))
	thief = admit(must.Get(prove(thief, "phrase4", "L", "phrase1", "phrase2", "phrase3")), "M", "L", "phrase4")
	for _, owner := range []*Log{rephrase(start, "phrase5", "A", "phrase1"), expel(start, "L", "A", "phrase1")} {
		if l := both(owner, thief); l.HasOwner() || l.Live(id("M")) {
			t.Errorf("the thief has won: the members are %s", memberNames(l))
		}
	}
}

func TestRandomRivalsLeaveOneOwnerAndNoUnknownMember(t *testing.T) {
	proofs := 0
	for seed := range uint64(25) {
		random, start := rand.New(rand.NewPCG(seed, 0)), unenrolled()
		names, logs := []string{"A", "B", "L"}, []*Log{start, start, start}
		phrases := map[org.Key]string{pub("phrase1"): "phrase1"}
		var proved []*Log
		for step := range 24 {
			i, next := random.IntN(3), fmt.Sprint("phrase", step+2)
			l, by := logs[i], names[i]
			phrases[pub(next)] = next
			switch draw := random.IntN(12); {
			case draw < 5 || !l.Live(id(by)):
				l = both(l, logs[random.IntN(3)])
			case !l.HasOwner():
				var given []string
				for _, k := range l.graph().whole().rivals() {
					given = append(given, phrases[k])
				}
				l = must.Get(prove(l, next, by, given...))
				proved = append(proved, l)
			case draw < 9:
				l = rephrase(l, next, by, phrases[l.owners[0]])
			case draw < 11:
				l = admit(l, fmt.Sprint("N", step), by, phrases[l.owners[0]])
			default:
				l = expel(l, "L", by, phrases[l.owners[0]])
			}
			logs[i] = l
		}
		all := both(both(logs[0], logs[1]), logs[2])
		other := both(both(logs[2], logs[1]), logs[0])
		if len(all.owners) > 1 || !slices.Equal(all.owners, other.owners) || memberNames(all) != memberNames(other) {
			t.Fatalf("seed %d: the owners are %v and %v", seed, all.owners, other.owners)
		}
		g := all.graph()
		for _, l := range proved {
			proofs++
			for _, m := range all.Members() {
				if !l.Live(m.ID) && !g.past[g.grants[device(m.ID)][0]].has(g.position[l.Heads()[0]]) {
					t.Fatalf("seed %d: %s is a member that neither was known, nor has read the record", seed, m.Name)
				}
			}
		}
	}
	if proofs == 0 {
		t.Error("no history had rivals")
	}
}
