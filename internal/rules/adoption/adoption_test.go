package adoption

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"math"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

var (
	hub = org.Hub{Addr: "hub.example.com:7400", Key: org.Key{7}}
	now = time.Unix(1_800_000_000, 0)
)

func found(device, owner ed25519.PrivateKey) *circle.Log {
	kem := must.Get(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes()
	return must.Get(circle.NewAt(1, device, "laptop", kem, owner, nil))
}

func TestWhichChoiceWins(t *testing.T) {
	device, owner, next := org.NewKey(), org.NewKey(), org.NewKey()
	log := found(device, owner)
	changed := must.Get(log.Add(must.Get(log.Phrase(org.KeyOf(next), circle.IDOf(device), org.KeyOf(owner))), device, owner, next))
	var none *Adoption
	first := must.Get(none.Next(log, hub, now).Sign(owner))
	apart := must.Get(none.Next(log, org.Hub{}, now.Add(time.Hour)).Sign(owner))
	slowClock := must.Get(first.Next(log, org.Hub{}, now.Add(-time.Hour)).Sign(owner))
	last := Choice{Circle: log.ID(), Serial: math.MaxUint64, Hub: hub}
	thiefs := must.Get(last.Sign(owner))
	renewed := must.Get(thiefs.Renewed(now).Sign(next))
	for name, c := range map[string]struct {
		offered, held *Adoption
		log           *circle.Log
		want          bool
	}{
		"the first":                     {first, nil, log, true},
		"none":                          {nil, first, log, false},
		"the same again":                {first, first, log, false},
		"a later one, made apart":       {apart, first, log, true},
		"a replay":                      {first, apart, log, false},
		"a successor on a slow clock":   {slowClock, first, log, true},
		"one signed by a device":        {must.Get(last.Sign(device)), nil, log, false},
		"another circle's":              {first, nil, found(org.NewKey(), owner), false},
		"one under a revoked phrase":    {thiefs, nil, changed, false},
		"a new phrase over any serial":  {renewed, thiefs, changed, true},
		"a drop after a change of that": {must.Get(renewed.Next(changed, org.Hub{}, now).Sign(next)), renewed, changed, true},
	} {
		if got := c.offered.Replaces(c.held, c.log); got != c.want {
			t.Errorf("%s: Replaces gives %v", name, got)
		}
	}
	twin := must.Get(none.Next(log, org.Hub{}, now).Sign(owner))
	if twin.Replaces(first, log) == first.Replaces(twin, log) {
		t.Error("two choices with one serial number have no winner")
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	data := must.Get(Choice{Hub: hub}.Sign(org.NewKey())).Marshal()
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		if _, err := Parse(changed); err == nil {
			t.Errorf("byte %d can be changed", i)
		}
		if _, err := Parse(data[:i]); err == nil {
			t.Errorf("it can be cut at %d", i)
		}
	}
}

func TestCodes(t *testing.T) {
	code := Code{Hub: hub, Secret: Secret{1}}
	text := code.String()
	if got, err := ParseCode(strings.ToUpper(text[:40]) + "\n " + text[40:]); err != nil || got != code {
		t.Errorf("got %+v, %v", got, err)
	}
	for i := range text {
		if _, err := ParseCode(text[:i] + text[i+1:]); err == nil {
			t.Errorf("letter %d can be left out", i)
		}
	}
	for _, addr := range []string{"", "host", ":7400", "host:0", "host:70000", "0.0.0.0:7400", "https://host:443", "a\x1bb:1"} {
		if CheckAddr(addr) == nil {
			t.Errorf("%q passes for an address", addr)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(must.Get(Choice{Hub: hub}.Sign(org.NewKey())).Marshal())
	f.Add([]byte(Code{Hub: hub}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := Parse(data); err == nil && a.List() != nil && CheckAddr(a.Hub.Addr) != nil {
			t.Errorf("it takes the address %q", a.Hub.Addr)
		}
		if code, err := ParseCode(string(data)); err == nil && must.Get(ParseCode(code.String())) != code {
			t.Error("a code does not survive being printed")
		}
	})
}
