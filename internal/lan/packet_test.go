package lan

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"lockbox/internal/circle"
)

var (
	ours, theirs    = circle.ID(bytes.Repeat([]byte{0xa1}, 32)), circle.ID{2}
	laptop, desktop = circle.DeviceID(bytes.Repeat([]byte{0xb2}, 32)), circle.DeviceID{4}
	addrs           = []string{"192.168.1.7:7000", "[2001:db8::7]:7000"}
)

func TestOnlyTheCircleRecognisesAnAnnouncement(t *testing.T) {
	wire := packAnswer(alias(ours, laptop, [saltLen]byte{1}), addrs)
	p := parsePacket(wire)
	if !slices.Equal(p.addrs, addrs) || !isAlias(p.alias, ours, laptop) {
		t.Errorf("read as %+v", p)
	}
	if isAlias(p.alias, theirs, laptop) || isAlias(p.alias, ours, desktop) {
		t.Error("it passes for another circle's or device's")
	}
	for _, secret := range [][]byte{ours[:4], laptop[:4]} {
		if bytes.Contains(wire, secret) || bytes.Contains(wire, []byte(hex.EncodeToString(secret))) {
			t.Errorf("it shows %x", secret)
		}
	}
	if next := alias(ours, laptop, [saltLen]byte{2}); next[2*saltLen:] == p.alias[2*saltLen:] {
		t.Error("a new salt leaves the device recognisable")
	}
}

func TestQuestionAndNewerVersion(t *testing.T) {
	if !parsePacket(packQuestion()).question {
		t.Error("our question was not recognised")
	}
	newer := bytes.Replace(packAnswer("00", addrs), []byte(version), []byte("v=2"), 1)
	if p := parsePacket(newer); len(p.addrs) > 0 {
		t.Errorf("a newer announcement was read as %+v", p)
	}
}

func FuzzPacket(f *testing.F) {
	f.Add(packQuestion())
	f.Add(packAnswer(alias(ours, laptop, [saltLen]byte{}), addrs))
	f.Fuzz(func(t *testing.T, wire []byte) {
		if p := parsePacket(wire); len(p.addrs) > maxAddrs || isAlias(p.alias, theirs, desktop) {
			t.Errorf("read as %+v", p)
		}
	})
}
