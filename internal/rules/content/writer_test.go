package content

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/iotest"
)

func TestAWriterGivesUpItsShareHoweverItEnds(t *testing.T) {
	c, data := NewCodec([32]byte{}, rand.Reader), randomBytes(1, 4<<20)
	for end, whole := range map[error]bool{io.EOF: true, io.ErrUnexpectedEOF: false} {
		_, err := c.Measure(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(end)))
		if (err == nil) != whole || c.busy.Load() != 0 {
			t.Errorf("after %v: %v, and %d writers are busy", end, err, c.busy.Load())
		}
	}
	c.busy.Store(1000)
	if _, err := c.Measure(bytes.NewReader(data)); err != nil || c.share() != 1 {
		t.Errorf("among many writers: %v, with a share of %d", err, c.share())
	}
}
