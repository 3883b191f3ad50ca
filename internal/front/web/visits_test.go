package web

import (
	"net/http"
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestASiteIsQuietOnlyAfterItsLastRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		takes, start := time.Duration(0), time.Now()
		v := Watch(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(takes) }))
		go func() {
			for _, takes = range []time.Duration{0, 0, time.Hour} {
				time.Sleep(50 * time.Second)
				v.ServeHTTP(nil, nil)
			}
		}()
		v.AwaitQuiet(t.Context(), time.Minute)
		if quiet := time.Since(start) - time.Hour - 150*time.Second; quiet < time.Minute || quiet > 2*time.Minute {
			t.Errorf("it ended %v after the last request", quiet)
		}
	})
}
