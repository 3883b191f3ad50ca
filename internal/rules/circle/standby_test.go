package circle

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

func withStandby(l *Log, name, sponsor, phrase string) *Log {
	d := must.Get(l.JoinStandby(id(name), testKEM, id(sponsor), pub(phrase)))
	d.Stamp(time.Unix(100, 0))
	return must.Get(l.Add(d, key(name), key(sponsor), key(phrase)))
}

func withDevice(l *Log, name, sponsor string, at int64) *Log {
	d := must.Get(l.Join(id(name), name, testKEM, id(sponsor), pub("phrase1")))
	d.Stamp(time.Unix(at, 0))
	return must.Get(l.Add(d, key(name), key(sponsor), key("phrase1")))
}

func without(l *Log, name string) *Log {
	return must.Get(l.Add(must.Get(l.AdminEvict(id(name), admins["admin"])), key("admin")))
}

func TestAStandbyIsNoMemberOrRecipient(t *testing.T) {
	before := baseHistory().log()
	l := withStandby(before, "S", "A", "phrase1")
	s, _ := l.Device(id("S"))
	if s.State != Standby || !s.Standby || l.Live(s.ID) || !l.Serves(s.ID) || len(l.Standbys()) != 1 || l.Joined(s.ID).Unix() != 100 {
		t.Errorf("the standby is %v, joined %v", s.State, l.Joined(s.ID))
	}
	if memberNames(l) != memberNames(before) || l.RecipientDigest() != before.RecipientDigest() || len(l.Machines()) != len(before.Devices()) {
		t.Errorf("the members are %s", memberNames(l))
	}
	l = without(l, "S")
	if s, _ := l.Device(id("S")); s.State != Evicted || !s.Standby || l.Serves(s.ID) || l.Standbys() != nil {
		t.Errorf("after its eviction it is %v", s.State)
	}
}

func TestAStandbyAdmitsADeviceAndSignsNothingElse(t *testing.T) {
	l := withStandby(baseHistory().log(), "S", "A", "phrase1")
	for _, name := range []string{"A", "B", "C", "L"} {
		l = without(l, name)
	}
	if l = withDevice(l, "N", "S", 200); memberNames(l) != "N" {
		t.Fatalf("the members are %q", memberNames(l))
	}
	_, evict := l.Evict(id("N"), id("S"), pub("phrase1"))
	_, phrase := l.Phrase(pub("phrase2"), id("S"), pub("phrase1"))
	_, leave := l.Leave(id("S"))
	_, another := l.JoinStandby(id("T"), testKEM, id("S"), pub("phrase1"))
	for i, err := range []error{evict, phrase, leave, another} {
		if !errors.Is(err, ErrNotMember) {
			t.Errorf("draft %d: %v", i, err)
		}
	}
}

func TestAStandbyServesOnlyUnderItsPhrase(t *testing.T) {
	l := withStandby(baseHistory().log(), "S", "A", "phrase1")
	l = must.Get(l.Add(must.Get(l.Phrase(pub("phrase2"), id("A"), pub("phrase1"))), key("phrase2"), key("A"), key("phrase1")))
	if l.Serves(id("S")) || l.Serving() != nil || len(l.Standbys()) != 1 {
		t.Errorf("%d standbys serve, of %d", len(l.Serving()), len(l.Standbys()))
	}
	if _, err := l.Join(id("N"), "N", testKEM, id("S"), pub("phrase2")); !errors.Is(err, ErrNotMember) {
		t.Errorf("it sponsors a join: %v", err)
	}
}

func TestNoClockOrSecondJoinHidesADevice(t *testing.T) {
	l := withDevice(withStandby(baseHistory().log(), "L", "A", "phrase1"), "N", "A", -5)
	if !l.Live(id("L")) || !l.Live(id("N")) || l.Standbys() != nil {
		t.Errorf("the members are %q", memberNames(l))
	}
	if l = must.Get(NewAt(-5, key("A"), "A", testKEM, key("phrase1"), nil)); !l.Live(id("A")) {
		t.Error("a founder with a bad clock is no member")
	}
}

func TestAStandbyIsAStrangerToGossip(t *testing.T) {
	base := baseHistory().log()
	l := withStandby(base, "S", "A", "phrase1")
	more := withDevice(l, "N", "S", 200)
	for _, ours := range []*Log{base, l} {
		if heard, _ := ours.Hear(id("S"), more.Since(nil)); heard != ours {
			t.Error("a standby was heard")
		}
		if ours.Rebut(id("S"), nil, without(l, "S").Since(nil)) != nil {
			t.Error("a standby was answered")
		}
	}
	if l.Tell(id("S"), nil) != nil || without(l, "S").Tell(id("S"), nil) != nil {
		t.Error("a standby was told of the log")
	}
	if heard, err := base.Hear(id("N"), more.Since(nil)); err != nil || !heard.Live(id("N")) {
		t.Errorf("the device that it admitted was not heard: %v", err)
	}
}

func TestAFullCircleCanBeRescued(t *testing.T) {
	l := withStandby(baseHistory().log(), "S", "A", "phrase1")
	for i := 0; l.RoomFor(id("N")) == nil; i++ {
		l = withDevice(l, string(rune('a'+i)), "A", 1)
	}
	if len(l.Members()) != MaxMembers-1 {
		t.Fatalf("full at %d members", len(l.Members()))
	}
	l = withDevice(l, "N", "S", 200)
	if _, err := l.Join(id("O"), "O", testKEM, id("S"), pub("phrase1")); !errors.Is(err, ErrFull) {
		t.Errorf("a second rescue: %v", err)
	}
}

func TestAdmittedSinceFollowsEachKey(t *testing.T) {
	l := withDevice(baseHistory().log(), "early", "L", 10)
	l = withStandby(withDevice(withDevice(l, "gone", "L", 60), "hop", "L", 60), "S", "hop", "phrase1")
	l = withDevice(withDevice(withDevice(l, "backdated", "S", 1), "child", "gone", 1), "honest", "early", 70)
	l = without(must.Get(l.Add(must.Get(l.Leave(id("hop"))), key("hop"))), "gone")
	var names []string
	for _, d := range l.AdmittedSince(id("L"), func(join *Record) bool { return join.Date().Unix() >= 50 }) {
		names = append(names, d.Name)
	}
	slices.Sort(names)
	if want := []string{"backdated", "child", "gone", "hop", StandbyName}; !slices.Equal(names, want) {
		t.Errorf("got %q, want %q", names, want)
	}
}

func TestRescuedGoesByEachSponsorsJoinAtTheTime(t *testing.T) {
	l := withDevice(withDevice(withStandby(baseHistory().log(), "S", "A", "phrase1"), "N", "S", 1), "child", "N", 2)
	l = withDevice(withDevice(without(l, "A"), "A", "N", 3), "late", "A", 4)
	for name, want := range map[string]bool{"N": true, "child": true, "late": true, "B": false, "S": false, "stranger": false} {
		if l.Rescued(id(name)) != want {
			t.Errorf("%s: rescued is %t", name, !want)
		}
	}
}

func TestAnAdminRevivesAStandbyOnlyOnceNoMemberIsLeft(t *testing.T) {
	l := without(withStandby(baseHistory().log(), "S", "A", "phrase1"), "S")
	revive := func(name string, by *org.Cert) (*Log, error) {
		d, err := l.Revive(id(name), by)
		if err != nil {
			return nil, err
		}
		d.Stamp(time.Unix(300, 0))
		return l.Add(d, key("admin"))
	}
	if _, err := revive("S", admins["admin"]); err == nil {
		t.Error("it is revived beside members")
	}
	for _, name := range []string{"A", "B", "C", "L"} {
		l = without(l, name)
	}
	helpdesk := *admins["admin"]
	helpdesk.Role = org.Helpdesk
	_, byHelpdesk := l.Revive(id("S"), &helpdesk)
	_, ofDevice := revive("A", admins["admin"])
	_, ofStranger := revive("N", admins["admin"])
	if byHelpdesk == nil || ofDevice == nil || ofStranger == nil {
		t.Errorf("by a helpdesk: %v; of a device: %v; of a stranger: %v", byHelpdesk, ofDevice, ofStranger)
	}
	before := l
	l = must.Get(Parse(must.Get(revive("S", admins["admin"])).Marshal()))
	if heard, err := before.Hear(id("N"), withDevice(l, "N", "S", 400).Since(nil)); heard.Len() != before.Len() || !errors.Is(err, ErrUnvouched) {
		t.Errorf("a device takes a revival from the machine that it lets in: %v", err)
	}
	if s, _ := l.Device(id("S")); !l.Serves(s.ID) || s.Sponsor != id("A") || len(l.Members()) > 0 {
		t.Fatalf("the standby is %+v", s)
	}
	if l = withDevice(l, "N", "S", 400); !l.Rescued(id("N")) || len(l.Lineage(id("N"))) != 2 || without(l, "S").HasStandby() {
		t.Errorf("the members are %q, and the lineage has %d joins", memberNames(l), len(l.Lineage(id("N"))))
	}
}

func TestARescueHasRoomWhereAnInviteHasNone(t *testing.T) {
	l := withStandby(baseHistory().log(), "S", "A", "phrase1")
	rescue := func(going int) error {
		_, err := l.JoinByRescue(id("N"), "N", testKEM, id("S"), pub("phrase1"), going)
		return err
	}
	full := l
	for i := 0; len(full.Members()) < MaxMembers; i++ {
		full = withDevice(full, fmt.Sprint("D", i), "S", 200)
	}
	l, full = full, l
	if !errors.Is(rescue(0), ErrFull) || rescue(1) != nil {
		t.Errorf("in a full circle: %v, and in a lost device's place: %v", rescue(0), rescue(1))
	}
	var evictions [][]byte
	for i := range MaxRescued {
		d := must.Get(full.Evict(id("L"), id("A"), pub("phrase1")))
		d.Time = int64(i)
		must.Get(0, d.Sign(key("A"), key("phrase1")))
		evictions = append(evictions, d.Marshal())
	}
	if l = must.Get(full.Merge(evictions[:MaxSponsored])); !errors.Is(l.RoomFor(id("N")), ErrLogFull) || rescue(0) != nil {
		t.Errorf("at the bound, an invite: %v, and a rescue: %v", l.RoomFor(id("N")), rescue(0))
	}
	if l = must.Get(l.Merge(evictions)); l.HasRoomForRescue() || !errors.Is(rescue(0), ErrLogFull) {
		t.Errorf("past the rescue's own: %v", rescue(0))
	}
}
