package web

import (
	"cmp"
	"fmt"
	"net/http"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

func (c console) quota(r *http.Request) (page, error) {
	user := r.URL.Query().Get("user")
	if user == "" { // to the admin, that would mean everyone
		return page{}, admin.ErrNoUser
	}
	quotas, err := c.admin.Staff.Quotas(r.Context(), user)
	partial, err := admin.SplitPartial(err)
	if err != nil {
		return page{}, err
	}
	return page{Template: "quota", Problem: partial.Err(), Data: struct {
		admin.Quota
		For string
	}{quotas[0], markOfQuota(quotas[0])}}, nil
}

func markOfQuota(q admin.Quota) string { return mark(fmt.Sprint(q.Given)) }

func (c console) setQuota(r *http.Request) (string, error) {
	user := r.URL.Query().Get("user")
	size, err := text.ParseBytes(r.PostForm.Get("size"))
	if err = cmp.Or(err, drawnFor(r, markOfQuota(c.admin.Staff.KnownQuota(user)))); err != nil {
		return "", err
	}
	q, err := c.admin.Staff.SetQuota(r.Context(), user, size)
	_, err = admin.SplitPartial(err) // The next page names the hubs that are absent.
	return address("quota", "user", q.User), err
}
