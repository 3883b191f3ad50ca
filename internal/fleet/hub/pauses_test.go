package hub

import (
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestWhatIsReadAfterAPauseIsDatedBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var p pauses
		stopped := p.sentAt()
		for range 2 { // The second pause comes before the first one's messages have been read.
			time.Sleep(time.Minute)
			if got := p.sentAt(); !got.Equal(stopped) {
				t.Errorf("it is dated %v after the pause began", got.Sub(stopped))
			}
		}
		go p.follow(t.Context())
		time.Sleep(time.Minute)
		if got := p.sentAt(); !got.Equal(time.Now()) {
			t.Errorf("a hub that runs dates it %v early", time.Since(got))
		}
	})
}
