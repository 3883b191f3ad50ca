package device

import (
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestAllWaitsOfAHurriedDeviceEndByOneDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, began := &Device{haste: newHaste()}, time.Now()
		time.AfterFunc(time.Second, func() { d.Hurry(began.Add(1500*time.Millisecond), false) })
		for _, most := range []time.Duration{lastDepositWait, reportWait, reportWait} {
			ctx, cancel := d.haste.limit(t.Context(), most)
			<-ctx.Done()
			cancel()
		}
		if took := time.Since(began); took != 1500*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}
