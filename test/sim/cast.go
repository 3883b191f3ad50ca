package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"
	"math/rand/v2"
	"sync"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

const (
	maxFounders   = 4
	maxIdentities = 12
)

// A cast has the keys and founding logs that all schedules share, since making
// them would cost as much as a short schedule. It is never changed.
type cast struct {
	keys   [maxIdentities]ed25519.PrivateKey
	kems   [maxIdentities]hpke.PrivateKey
	owners [2]ed25519.PrivateKey // the first phrase, and its replacement
	admin  ed25519.PrivateKey
	cert   *org.Cert
	// logs is by whether the circle has an organisation, then by its founders.
	logs map[bool][maxFounders + 1]*circle.Log
}

var sharedCast = sync.OnceValue(func() *cast {
	seed := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 32) }
	key := func(n int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(seed(n)) }
	c := &cast{owners: [2]ed25519.PrivateKey{key(100), key(101)}, admin: key(102), logs: map[bool][maxFounders + 1]*circle.Log{}}
	for i := range maxIdentities {
		c.keys[i], c.kems[i] = key(i), must.Get(hpke.MLKEM768X25519().NewPrivateKey(seed(50+i)))
	}
	c.cert = must.Get(org.CertifyAdmin(key(103), "admin", org.KeyOf(c.admin)))
	for _, enrolment := range []*org.Enrolment{nil, must.Get(org.Enrol(rand.NewChaCha8([32]byte{}), c.cert, c.admin, "user", nil))} {
		var logs [maxFounders + 1]*circle.Log
		logs[1] = must.Get(circle.New(c.keys[0], "d0", c.kems[0].PublicKey().Bytes(), c.owners[0], enrolment))
		for i := 1; i < maxFounders; i++ {
			join := must.Get(logs[i].Join(circle.IDOf(c.keys[i]), fmt.Sprint("d", i), c.kems[i].PublicKey().Bytes(), circle.IDOf(c.keys[0]), org.KeyOf(c.owners[0])))
			logs[i+1] = must.Get(logs[i].Add(join, c.keys[i], c.keys[0], c.owners[0]))
		}
		c.logs[enrolment != nil] = logs
	}
	return c
})
