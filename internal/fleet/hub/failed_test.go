package hub

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"lockbox/internal/shell/hub/wire"
)

func TestACallerWhoHangsUpIsNoFailureOfTheDisk(t *testing.T) {
	var logged bytes.Buffer
	s := &server{log: slog.New(slog.NewTextHandler(&logged, nil))}
	if s.failed(context.Canceled) == nil || logged.Len() > 0 {
		t.Fatalf("the call must be refused in silence, and the log has %q", &logged)
	}
}

func TestAHubThatIsStoppingAnswersWithNoDenial(t *testing.T) {
	for _, err := range []error{context.Canceled, new(shares).failed(context.Canceled), errDisk} {
		if refusal := answer(nil, err).(*wire.Refusal); refusal.Code == wire.Denied {
			t.Errorf("%q is a denial", refusal)
		}
	}
}
