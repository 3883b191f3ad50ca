package register

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// FuzzNotice alters notices. None passes as the root key's, and none that a damaged
// file might hold upsets the register.
func FuzzNotice(f *testing.F) {
	root := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	list := must.Get(org.HubList{Org: "Example", Hubs: []org.Hub{{Addr: "localhost:1", Key: org.Key{1}}}}.Sign(root))
	seeds := [][]byte{
		org.ListNotice(list),
		org.Statement{Kind: org.Ruled, Time: 1}.SignAsRoot(list, root),
		org.Statement{Kind: org.Released, Time: 1, User: "user", Keys: []org.Key{{1}}}.SignAsRoot(list, root),
	}
	for _, seed := range seeds {
		must.Get(org.ParseNotice(seed))
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		n, err := org.ParseNotice(data)
		if err == nil && n.Root() == list.Root && n.Kind == org.Ruled && !slices.ContainsFunc(seeds, func(seed []byte) bool { return bytes.Equal(seed, data) }) {
			t.Fatal("a policy was forged")
		}
		if n, err := org.DecodeNotice(data); err == nil {
			r := &Register{root: n.Root(), changed: make(chan struct{}, 1), authority: authority{newest: &org.HubList{Root: n.Root()}}, contents: newContents()}
			if r.add(n, 1); len(r.Notices()) != 1 {
				t.Fatal("the notice was not kept")
			}
		}
	})
}
