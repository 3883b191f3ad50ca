package web

import (
	"errors"
	"net/http"
	"time"

	"lockbox/internal/fleet/admin"
)

// unlocked answers whether a device has been unlocked since it was lost.
func (c console) unlocked(r *http.Request) (page, error) {
	query := r.URL.Query()
	locks, err := c.admin.Locking.Locks(r.Context(), query.Get("user"), query.Get("device"))
	partial, err := admin.SplitPartial(err)
	if err != nil {
		return page{}, err
	} else if len(locks) != 1 {
		return page{}, errors.New("the hubs keep no record of unlocking that device")
	}
	data := struct {
		admin.Lock
		Lost, Zone, NotCovered string
		Asked                  time.Time
	}{locks[0], query.Get("lost"), zone(), admin.NotCovered, time.Time{}}
	if data.Lost != "" {
		lost, err := parseLocalTime(data.Lost)
		if err != nil {
			return page{}, err
		}
		data.Asked = lost
		if data.Lock, err = data.Since(lost); err != nil {
			return page{Template: "unlocked", Data: data, Problem: err}, nil
		}
	}
	return page{Template: "unlocked", Live: true, Data: data, Problem: partial.Err()}, nil
}
