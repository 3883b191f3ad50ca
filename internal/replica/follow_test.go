package replica

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
)

func TestChangeFollowsTheRenameOfAPlaceholderWhoseBytesHaveJustCome(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	v := author.put("f", random(3<<20)).Versions[0]
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	lease := b.Lease(lane.Bulk)
	defer lease.Release()
	author.stock.Walker(func(ref content.Ref) {
		must.Get(0, lease.Put(ref.ID, must.Get(author.stock.Append(nil, ref.ID))))
	}).Whole(v.Content)
	rename := b.move("f", "g").Versions[0].Dot
	if next := b.mkdir("dir").Versions[0]; !slices.Contains(next.Needs, rename) {
		t.Error("the next change may show ahead of the rename")
	}
}
