package web

import (
	"net/http"

	"lockbox/internal/front/api"
)

// changeTransfers takes one of the overview's buttons. Each names the state that it wants, so a stale page does no harm.
func (u ui) changeTransfers(r *http.Request) (string, error) {
	change := api.TransferChange{MeteredSetting: r.PostFormValue("metered")}
	if paused := r.PostFormValue("paused"); paused != "" {
		change.Paused = new(paused == "yes")
	}
	_, err := u.client.ChangeTransfers(r.Context(), change)
	return "./", err
}
