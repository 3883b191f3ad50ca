package circle

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

func TestJoinIsSignedOnTwoMachines(t *testing.T) {
	l := must.Get(New(key("A"), "A", testKEM, key("phrase1"), nil))
	d := must.Get(l.Join(id("B"), "B", testKEM, id("A"), pub("phrase1")))
	if _, err := l.Add(d, key("A"), key("phrase1")); err == nil {
		t.Fatal("a join was taken without the newcomer's signature")
	}
	if l = must.Get(l.Add(must.Get(ParseDraft(d.Marshal())), key("B"))); memberNames(l) != "A B" {
		t.Fatalf("members: %s", memberNames(l))
	}
	if _, err := l.AdminEvict(id("B"), admins["admin"]); err == nil {
		t.Error("an admin could evict from a circle that has no organisation")
	}
	if _, err := l.Evict(id("B"), id("A"), pub("phrase2")); !errors.Is(err, ErrWrongPhrase) {
		t.Errorf("evicting with another phrase: %v", err)
	}
	l = must.Get(l.Add(must.Get(l.Leave(id("B"))), key("B")))
	if _, err := l.Phrase(pub("phrase2"), id("B"), pub("phrase1")); !errors.Is(err, ErrNotMember) {
		t.Errorf("signing after leaving: %v", err)
	}
}

func TestForgottenPhrase(t *testing.T) {
	h := baseHistory("x evict L after r4 by admin")
	l := h.log()
	d := must.Get(l.ForgottenPhrase(pub("phrase2"), id("L")))
	if l.CheckRequest(d) == nil {
		t.Error("an unsigned request passed")
	}
	if _, err := l.Add(d, key("phrase2"), key("L")); err == nil {
		t.Error("a request was taken without an admin")
	}
	d = must.Get(ParseDraft(d.Marshal()))
	if h.log("x").CheckRequest(d) == nil {
		t.Error("an evicted device's request passed")
	}
	if err := errors.Join(l.CheckRequest(d), d.Approve(admins["admin"], key("admin"))); err != nil {
		t.Fatal(err)
	}
	if l = must.Get(l.Add(d)); l.IsOwner(pub("phrase1")) || !l.IsOwner(pub("phrase2")) {
		t.Error("the phrase was not replaced")
	}
}

func TestPhraseToleratesFormButNotTypos(t *testing.T) {
	phrase := must.Get(NewPhrase(strings.NewReader("0123456789abcdef")))
	want := must.Get(OwnerKey(phrase))
	for _, form := range []string{strings.ToUpper(phrase), "\ufeff " + phrase + "\r\n", strings.ReplaceAll(phrase, " ", "-"), strings.ReplaceAll(phrase, " ", "")} {
		if got, err := OwnerKey(form); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%q: %v", form, err)
		}
	}
	for i := range phrase {
		for c := 'a'; c <= 'z'; c++ {
			typo := phrase[:i] + string(c) + phrase[i+1:]
			if _, err := OwnerKey(typo); typo != phrase && !errors.Is(err, ErrMistyped) {
				t.Errorf("%q passed", typo)
			} else if word := fmt.Sprint("word ", i/(wordLetters+1)+1); err != nil && phrase[i] != ' ' && !strings.Contains(err.Error(), word) {
				t.Errorf("%q: %v, want %s", typo, err, word)
			}
		}
	}
}

func FuzzPhrase(f *testing.F) {
	f.Add([]byte("0123456789abcdef"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = OwnerKey(string(data))
		if phrase, err := NewPhrase(bytes.NewReader(data)); err == nil {
			if _, err := OwnerKey(phrase); err != nil {
				t.Fatalf("%q: %v", phrase, err)
			}
		}
	})
}
