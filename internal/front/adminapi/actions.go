package adminapi

import "net/http"

// MountActions adds the routes under /v1.
func (s *Server) MountActions() {
	s.Handle("GET /v1/token", Auditor, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, http.StatusOK, Caller(r.Context()))
	}))
}
