package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/parcel"
)

func TestChunksThatComeTogetherAreStoredTogether(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(8<<20)
	w.visit(laptop, func() { laptop.put("video", video) }, func() { laptop.put("note", []byte("hello")) })
	writes, wrote := 0, desktop.stock.Wrote
	desktop.stock.Wrote = func(err error) { writes++; wrote(err) }
	l := w.dial(desktop)
	l.ahead = 7
	w.run(time.Second)
	l.hangUp()
	desktop.wantFile("video", video)
	desktop.wantFile("note", []byte("hello"))
	if chunks := len(video) >> 16; l.err != nil || writes == 0 || writes > chunks/3 {
		t.Errorf("about %d chunks took %d writes: %v", chunks, writes, l.err)
	}
}

func TestARunOfChunksThatNobodyAskedForIsRefused(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	l := w.dial(n[0])
	w.run(time.Second)
	before, frame := n[0].store.Chunks.Written(), new(parcel.Codec).Append(nil, &parcel.Chunk{Data: random(100)})
	if err := l.session.ReceiveAll(lane.Bulk, [][]byte{frame, frame[:50]}); err == nil {
		t.Error("a frame that is cut short was taken")
	}
	if err := l.session.ReceiveAll(lane.Bulk, [][]byte{frame, frame}); !errors.Is(err, errUnasked) || n[0].store.Chunks.Written() != before {
		t.Errorf("%v, and %d bytes were stored", err, n[0].store.Chunks.Written()-before)
	}
}
