package outlet

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestAStalledReaderCostsOnlyTheLinesPastTheBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, start := New(pipe), time.Now()
		var all bytes.Buffer
		for i := 0; all.Len() < 2*backlog; i++ {
			fmt.Fprintln(io.MultiWriter(w, &all), "line", i)
		}
		if waited := time.Since(start); waited > patience {
			t.Errorf("the writer waited for %v", waited)
		}
		go func() {
			time.Sleep(time.Second)
			fmt.Fprintln(w, "after")
			pipe.Close()
		}()
		read, _ := io.ReadAll(reader)
		kept, resumed := strings.CutSuffix(string(read), "after\n")
		if !resumed || !strings.HasPrefix(all.String(), kept) || !strings.HasSuffix(kept, "\n") || len(kept) < backlog || len(kept) > backlog+100 {
			t.Errorf("the reader got %d bytes, ending in %q", len(read), read[max(0, len(read)-40):])
		}
	})
}
