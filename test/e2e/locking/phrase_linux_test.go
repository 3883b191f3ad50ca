package locking

import (
	"slices"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
	"lockbox/test/proctest"
)

func TestNoProcessKeepsThePhraseAfterItsUse(t *testing.T) {
	t.Parallel()
	a := proctest.New(t).Circle("laptop", "invited")[0]
	needles := map[string][]byte{"the home's path": []byte(a.Home)}
	var changed api.MembershipChange
	a.JSON(&changed, "phrase")
	for name, phrase := range map[string]string{"first": a.Phrase, "second": changed.Phrase} {
		key, err := circle.OwnerKey(phrase)
		must(t, err)
		needles[name+" phrase"], needles[name+" key"] = []byte(phrase), key.Seed()
	}
	a.UsePhrase(changed.Phrase)
	a.Run("evict", "invited", "--yes")
	if found := inMemory(t, a.PID(), needles); !slices.Equal(found, []string{"the home's path"}) {
		t.Errorf("the memory has %q", found)
	}
}
