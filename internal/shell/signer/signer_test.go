package signer

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

func TestASealedPhraseWorksOnceAndComesBackSealed(t *testing.T) {
	var pool Pool
	phrase := must.Get(circle.NewPhrase(rand.Reader))
	text, openAnswer, err := Seal(phrase, must.Get(pool.Start(nil)))
	authority := must.Get(pool.Authority(must.Get(text, err), rand.Reader))
	defer authority.Close()
	if key := must.Get(authority.Key()); key != org.KeyOf(must.Get(circle.OwnerKey(phrase))) {
		t.Error("the signer has another key")
	}
	next, answer, err := authority.Successor()
	opened := must.Get(openAnswer(must.Get(answer, err)))
	if next != org.KeyOf(must.Get(circle.OwnerKey(opened))) || strings.Contains(answer, opened) {
		t.Errorf("the new phrase came back as %q", answer)
	}
	if _, err := pool.Authority(text, rand.Reader); !errors.Is(err, ErrGone) {
		t.Errorf("a second use gives %v", err)
	}
}

func FuzzOnlyTheReaderOpens(f *testing.F) {
	f.Add(must.Get(seal("words", newKey().PublicKey().Bytes(), newKey())))
	other := newKey()
	f.Fuzz(func(t *testing.T, text string) {
		if _, _, err := open(text, other); err == nil {
			t.Errorf("%q opens", text)
		}
	})
}
