package org

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"reflect"
	"testing"

	"lockbox/internal/base/must"
)

func key(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

var (
	root, adminKey, hubKey, stranger = key(1), key(2), key(3), key(4)

	admin     = must.Get(CertifyAdmin(root, "helpdesk", KeyOf(adminKey)))
	hubs      = must.Get(HubList{Org: "Example", Serial: 1, Hubs: []Hub{{Addr: "hub.example:7000", Key: KeyOf(hubKey)}}}.Sign(root))
	enrolment = must.Get(Enrol(rand.Reader, admin, adminKey, "zoë", hubs))
)

func TestEnrolmentSurvivesMail(t *testing.T) {
	mailed := append([]byte("Your file:\r\n"), bytes.ReplaceAll(enrolment.Marshal(), []byte("\n"), []byte("\r\n"))...)
	if got := must.Get(ParseEnrolment(mailed)); !reflect.DeepEqual(got, enrolment) {
		t.Fatalf("got %+v", got)
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	block, _ := pem.Decode(enrolment.Marshal())
	for i := range block.Bytes {
		forged := bytes.Clone(block.Bytes)
		forged[i] ^= 2
		if _, err := decodeEnrolment(forged); err == nil || i == 0 && !errors.Is(err, ErrNewer) {
			t.Fatalf("byte %d changed: %v", i, err)
		}
	}
}

func TestOnlyTheRightKeysIssue(t *testing.T) {
	user := enrolment.Cert
	for name, c := range map[string]struct {
		signer ed25519.PrivateKey
		cert   Cert
	}{
		"an admin makes an admin":     {adminKey, Cert{Role: Admin, Issuer: admin}},
		"a stranger makes an admin":   {stranger, Cert{Role: Admin}},
		"a user enrols a user":        {enrolment.Key, Cert{Role: User, Issuer: user}},
		"a stranger claims an issuer": {stranger, Cert{Role: User, Issuer: admin}},
		"a foreign admin enrols":      {stranger, Cert{Role: User, Issuer: must.Get(CertifyAdmin(stranger, "x", KeyOf(stranger)))}},
	} {
		c.cert.Name, c.cert.Root = "x", KeyOf(root)
		if _, err := issue(c.signer, &c.cert); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestHubListRevokes(t *testing.T) {
	if !hubs.IsAdmin(admin) || hubs.IsAdmin(enrolment.Cert) || !hubs.IsHub(KeyOf(hubKey)) {
		t.Error("the first list misjudges its keys")
	}
	draft := HubList{Org: "Example", Serial: 2, Revoked: []Key{admin.Key}}
	next := must.Get(draft.Sign(root))
	if next.IsAdmin(admin) || next.IsHub(KeyOf(hubKey)) {
		t.Error("revoked keys still count")
	}
	if !next.Replaces(hubs) || hubs.Replaces(next) || must.Get(draft.Sign(stranger)).Replaces(hubs) {
		t.Error("only a later list from the same root replaces one")
	}
}

func FuzzStatements(f *testing.F) {
	block, _ := pem.Decode(enrolment.Marshal())
	for _, seed := range [][]byte{admin.Marshal(), enrolment.Cert.Marshal(), hubs.Marshal(), block.Bytes} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := ParseCert(data); err == nil && c.Root == hubs.Root && c.Name != admin.Name && c.Name != enrolment.Cert.Name {
			t.Fatal("a certificate was forged")
		}
		if l, err := ParseHubList(data); err == nil && l.Root == hubs.Root && !bytes.Equal(data, hubs.Marshal()) {
			t.Fatal("a hub list was forged")
		}
		_, _ = decodeEnrolment(data)
	})
}
