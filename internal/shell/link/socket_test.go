package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/must"
)

type writeCounter struct {
	net.Conn
	writes atomic.Int32
}

func (c *writeCounter) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestManyRecordsTakeOneWriteAndComeBackWhole(t *testing.T) {
	dialled, accepted := socketPair(t)
	sent, raw := make([]byte, 200_000), &writeCounter{Conn: dialled}
	must.Get(rand.Read(sent))
	go func() {
		if echo, _, err := Server(t.Context(), accepted, testKey(2), ProtoInvite); err == nil {
			got := make([]byte, len(sent))
			_, _ = io.ReadFull(echo, got) // The other end finds any failure.
			_, _ = WriteWhole(echo, got)
		}
	}()
	c, _, err := Client(t.Context(), raw, testKey(1), ProtoInvite)
	if err != nil {
		t.Fatal(err)
	}
	before := raw.writes.Load()
	if n, err := WriteWhole(c, sent); n != len(sent) || err != nil || raw.writes.Load() != before+1 {
		t.Fatalf("%d bytes in %d writes: %v", n, raw.writes.Load()-before, err)
	}
	got := make([]byte, len(sent))
	for rest := got; len(rest) > 0; {
		rest = rest[must.Get(ReadWhole(c, rest)):]
	}
	if !bytes.Equal(got, sent) {
		t.Error("the bytes differ")
	}
}
