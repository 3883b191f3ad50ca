package standby

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

func key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func id(name string) circle.DeviceID { return circle.IDOf(key(name)) }

func TestKeysNeedThePhraseTheShareAndTheCircle(t *testing.T) {
	keys, secret := Derive(key("phrase"), circle.ID{1}, share.Share{2}), [32]byte{3}
	boxed := keys.Box(Legacy{ChunkSecret: secret})
	if got, err := Derive(key("phrase"), circle.ID{1}, share.Share{2}).Unbox(boxed); err != nil || got.ChunkSecret != secret {
		t.Errorf("the box gives %x, %v", got, err)
	}
	for i, other := range []*Keys{
		Derive(key("other"), circle.ID{1}, share.Share{2}), Derive(key("phrase"), circle.ID{}, share.Share{2}), Derive(key("phrase"), circle.ID{1}, share.Share{}),
	} {
		if _, err := other.Unbox(boxed); err == nil || other.ID == keys.ID || bytes.Equal(other.KEM.PublicKey().Bytes(), keys.KEM.PublicKey().Bytes()) {
			t.Errorf("input %d makes no difference", i)
		}
	}
	// A standby must come out the same in every later release.
	if got := fmt.Sprintf("%.16s %.8x %.8x", keys.ID, must.Get(keys.KEM.Bytes()), keys.box); got != "17067f9ed5f3df9e 239bb29767026a43 a13c43ab2d19b904" {
		t.Errorf("the keys are %s", got)
	}
}

var kem = Derive(key("kem"), circle.ID{}, share.Share{}).KEM.PublicKey().Bytes()

func admit(l *circle.Log, name, sponsor string, at int64, standby bool) *circle.Log {
	d := must.Get(l.Join(id(name), name, kem, id(sponsor), org.KeyOf(key("phrase"))))
	if d.Time = at; standby {
		d.Time = -at
	}
	return must.Get(l.Add(d, key(name), key(sponsor), key("phrase")))
}

func names(devices []circle.Device) string {
	var all []string
	for _, d := range devices {
		all = append(all, d.Name)
	}
	slices.Sort(all)
	return fmt.Sprint(all)
}

func TestALossTakesWhatTheThiefHasAdmitted(t *testing.T) {
	log := must.Get(circle.New(key("laptop"), "laptop", kem, key("phrase"), nil))
	log = admit(admit(log, "desktop", "laptop", 10, false), "honest", "laptop", 20, true)
	log = admit(admit(log, "backdated", "laptop", 5, true), "undated", "laptop", 0, false)
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	type dates = map[circle.DeviceID]time.Time
	for name, c := range map[string]struct {
		lodged             dates
		suspects, admitter string
	}{
		"the keepers date a standby": {dates{id("honest"): at(20), id("backdated"): at(60)}, "[backdated undated]", "honest"},
		"they have no pieces of one": {dates{id("honest"): at(20)}, "[backdated undated]", "honest"},
		"only the thief's is left":   {dates{id("backdated"): at(60)}, "[backdated honest undated]", "backdated"},
		"they have lost one's date":  {dates{id("honest"): {}, id("backdated"): at(60)}, "[backdated undated]", "honest"},
		"they are out of reach":      {nil, "[undated]", ""},
	} {
		loss := Loss{Since: dates{id("laptop"): at(50)}, Lodged: c.lodged}
		suspects := loss.Suspects(log)
		if names(suspects) != c.suspects || !PhraseKnown(log, suspects) {
			t.Errorf("%s: the suspects are %s", name, names(suspects))
		}
		if by, ok := loss.Admitter(log); ok != (c.admitter != "") || ok && by != id(c.admitter) {
			t.Errorf("%s: %s admits the machine", name, log.Label(by))
		}
	}
	if suspects := (Loss{Since: dates{id("desktop"): at(1)}}).Suspects(log); suspects != nil || PhraseKnown(log, nil) {
		t.Errorf("the desktop takes %s along", names(suspects))
	}
}

func TestAnOldPhraseDoesNotShowThatTodaysIsKnown(t *testing.T) {
	log := admit(must.Get(circle.New(key("laptop"), "laptop", kem, key("phrase"), nil)), "thief's", "laptop", 60, true)
	log = must.Get(log.Add(must.Get(log.Phrase(org.KeyOf(key("next")), id("laptop"), org.KeyOf(key("phrase")))), key("next"), key("laptop"), key("phrase")))
	suspects := Loss{Since: map[circle.DeviceID]time.Time{id("laptop"): time.Unix(50, 0)}}.Suspects(log)
	if len(suspects) != 1 || PhraseKnown(log, suspects) {
		t.Errorf("the suspects are %s", names(suspects))
	}
}

func FuzzLegacy(f *testing.F) {
	keys := Derive(key("phrase"), circle.ID{1}, share.Share{2})
	f.Add(make([]byte, 32))
	f.Add(make([]byte, 64))
	f.Add(make([]byte, 33))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if l, err := keys.Unbox(keys.box.Seal(plain)); err == nil && !bytes.Equal(must.Get(keys.box.Open(keys.Box(l))), plain) {
			t.Errorf("%x is boxed again as something else", plain)
		}
	})
}

func TestARescueNeedsASiteThatHasTwoOfTheThreePieces(t *testing.T) {
	for want, sites := range map[string][]string{"[]": {"east", "west", "north"}, "[east]": {"east", "west", "east"}, "[east west]": {"west", "east"}} {
		var holders []org.Hub
		for _, site := range sites {
			holders = append(holders, org.Hub{Site: site})
		}
		if got := fmt.Sprint(neededSites(holders, 2)); got != want {
			t.Errorf("with pieces in %q it needs %s, and not %s", sites, got, want)
		}
	}
}
