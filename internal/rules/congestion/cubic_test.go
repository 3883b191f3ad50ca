package congestion

import (
	"math"
	"time"
)

// The constants of RFC 9438.
const (
	cubicC     = 0.4
	cubicBeta  = 0.7
	rivalAlpha = 3 * (1 - cubicBeta) / (1 + cubicBeta)
)

// cubic is a rival's window, with its growth and cuts under RFC 9438.
type cubic struct {
	epoch   time.Duration // the last cut
	plateau float64       // the window that growth levels out at
	k       float64       // the seconds from epoch to there
	reno    float64       // the window that Reno would have
}

// cut answers the loss of a packet that was sent after epoch. RFC 9438 keeps cubicBeta.
func (c *cubic) cut(now time.Duration, window, keep float64) float64 {
	plateau := window * keep / cubicBeta
	if window < c.plateau {
		plateau *= (1 + cubicBeta) / 2
	}
	window *= keep
	*c = cubic{epoch: now, plateau: plateau, k: math.Cbrt((plateau - window) / packet / cubicC), reno: window}
	return window
}

func (c *cubic) grow(now time.Duration, window float64, acked int) float64 {
	part := float64(acked) / window
	c.reno += rivalAlpha * packet * part
	goal := c.plateau + cubicC*packet*math.Pow((now-c.epoch).Seconds()-c.k, 3)
	return max(c.reno, window+part*min(max(goal-window, 0), window/2))
}
