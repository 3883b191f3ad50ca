package lease

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

var (
	dot  = causal.Dot{Seq: 1}
	file = content.Ref{ID: content.ChunkID{1}, Size: 1 << 30, Level: 1}
)

func TestOfAPassingFileOnlyUnreadChunksAreKept(t *testing.T) {
	var table Table
	var h Holder
	table.Add(&h, file, dot)
	if got := table.Pinned(nil, nil); !slices.Equal(got, []content.Ref{file}) || !table.Open().Has(dot) {
		t.Fatalf("an open file keeps %v", got)
	}
	chunk := func(i int) content.ChunkID { return content.ChunkID{2, byte(i)} }
	for i := range KeptDemands + 1 {
		table.NoteDemand(&h, chunk(i))
	}
	table.NoteRead(&h, chunk(1))
	if got := table.Pinned(nil, causal.SetOf(dot)); len(got) != KeptDemands-1 || got[0].ID != chunk(2) {
		t.Errorf("%d chunks are kept, from %v", len(got), got[0].ID)
	}
	if read, _ := table.Remove(&h); !read || !table.TakeRead().Has(dot) || len(table.TakeRead())+len(table.Open())+len(table.Pinned(nil, nil)) > 0 {
		t.Error("a file that was fetched and closed is to be told once, and kept no longer")
	}
}

func TestContentUnderNoVersionIsKeptThoughItsFileIsPassing(t *testing.T) {
	var table Table
	var h Holder
	table.Add(&h, file, causal.Dot{})
	table.Add(&h, file, dot)
	if got := table.Pinned(nil, causal.SetOf(dot)); !slices.Equal(got, []content.Ref{file}) || table.File(&h).Dot != dot {
		t.Errorf("a writer keeps %v", got)
	} else if read, _ := table.Remove(&h); read {
		t.Error("a file that was never fetched counts as read")
	}
}
