package hub

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
)

func TestACallerWhoHangsUpIsNoFailureOfTheDisk(t *testing.T) {
	var logged bytes.Buffer
	s := &server{log: slog.New(slog.NewTextHandler(&logged, nil))}
	if s.failed(context.Canceled) == nil || logged.Len() > 0 {
		t.Fatalf("the call must be refused in silence, and the log has %q", &logged)
	}
}
