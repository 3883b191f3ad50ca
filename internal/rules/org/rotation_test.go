package org

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"testing"

	"lockbox/internal/base/must"
)

var second, third = key(5), key(6)

// rotated returns a list that has passed from the first root key through some others.
func rotated(later ...ed25519.PrivateKey) *HubList {
	l, roots := *hubs, append([]ed25519.PrivateKey{root}, later...)
	for i, next := range later {
		l.Rotate(roots[i], KeyOf(next), 100)
	}
	l.Admins = []CertID{admin.ID()}
	return must.Get(l.Sign(roots...))
}

func TestAListIsReplacedOnlyByOneWithAllItsRotations(t *testing.T) {
	once, twice, aside := rotated(second), rotated(second, third), rotated(stranger, third)
	old := must.Get(HubList{Org: "Example", Serial: math.MaxUint64}.Sign(root))
	if !once.Replaces(old) || !twice.Replaces(old) || !twice.Replaces(once) {
		t.Error("a later key's list is not taken")
	}
	if old.Replaces(once) || once.Replaces(twice) || aside.Replaces(once) || aside.Replaces(twice) {
		t.Error("a replaced key's list is taken")
	}
}

func TestAReplacedKeySignsNothingThatCounts(t *testing.T) {
	list, policy := rotated(second, third), Statement{Kind: Ruled}
	if _, err := list.Sign(root, second); !errors.Is(err, ErrOldRoot) {
		t.Errorf("its list gives %v", err)
	}
	onward := *list
	onward.Rotate(second, KeyOf(stranger), 200)
	if _, err := onward.Sign(root, stranger); err == nil {
		t.Error("it names a successor")
	}
	for i, data := range [][]byte{policy.SignAsRoot(hubs, root), policy.SignAsRoot(rotated(second), root, second), policy.SignAsRoot(list, root, second)} {
		if _, err := ParsePolicy(data, list); !errors.Is(err, ErrOldRoot) {
			t.Errorf("policy %d gives %v", i, err)
		}
	}
	must.Get(ParsePolicy(policy.SignAsRoot(list, root, third), hubs))
	for _, c := range []*Cert{must.Get(CertifyAdmin(root, admin.Name, KeyOf(stranger))), must.Get(CertifyAdmin(root, "renamed", admin.Key))} {
		if list.IsAdmin(c) || !list.IsAdmin(admin) {
			t.Errorf("it appoints %q", c.Name)
		}
	}
}

func TestOnlyTheFirstPolicyOfANewKeyOutdatesAShare(t *testing.T) {
	later := must.Get(ParseNotice(Statement{Kind: Ruled, Time: 200, Escrow: []byte{1}}.SignAsRoot(rotated(second), root, second)))
	if !later.Outdates(99) || later.Outdates(100) {
		t.Error("the rotation was at 100")
	}
}

// The input is signed with the first root key, which anyone may have after a rotation.
func FuzzRotation(f *testing.F) {
	list := rotated(second, third)
	policy := Statement{Kind: Ruled, Time: 100}.SignAsRoot(list, root, third)
	for _, seed := range [][]byte{hubs.Marshal(), rotated(second).Marshal(), list.Marshal(), policy} {
		f.Add(seed[:len(seed)-ed25519.SignatureSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		signed := sign(root, hubListDomain, body)
		if l, err := ParseHubList(signed); err == nil && l.Descends(list) && !bytes.Equal(signed, list.Marshal()) {
			t.Fatal("a list was forged")
		}
		if n, err := ParsePolicy(sign(root, noticeDomain, body), list); err == nil && !bytes.Equal(n.Marshal(), policy) {
			t.Fatal("a policy was forged")
		}
		var l, again HubList
		if l.decode(signed) == nil && (again.readSlots(l.slots()) != nil || again.RotatedAt != l.RotatedAt ||
			!slices.Equal(again.Rotations, l.Rotations) || !slices.Equal(again.Admins, l.Admins) || !slices.Equal(again.Revoked, l.Revoked)) {
			t.Fatalf("%+v reads back as %+v", l, again)
		}
	})
}
