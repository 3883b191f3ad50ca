package org

import (
	"testing"

	"filippo.io/edwards25519"
)

// A key of small order, such as all zeros, would let anyone forge a signature.
func TestNobodyIsNoKey(t *testing.T) {
	if _, err := new(edwards25519.Point).SetBytes(Nobody[:]); err == nil {
		t.Error("it is a point of the curve")
	}
}

func TestAPersonalHubCannotReplaceItsList(t *testing.T) {
	key := NewKey()
	list := Personal(Hub{Addr: "hub:7400", Key: KeyOf(key)})
	later, err := HubList{Org: list.Org, Serial: 9, Hubs: list.Hubs}.Sign(key)
	if err != nil {
		t.Fatal(err)
	}
	if list.Successor(later.Marshal()) != nil || list.Successor(Personal(Hub{Addr: "other:7400"}).Marshal()) != nil {
		t.Error("it can")
	}
}
