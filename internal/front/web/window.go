package web

import (
	"net/http"
	"strconv"

	"lockbox/internal/front/api"
)

const pageRows = api.FoundAtOnce

// A window is one page of a long list.
type window[T any] struct {
	Rows        []T
	Total       int
	From        int // rows before these
	First, Last int // counted from 1
	// Earlier and Later are links, or empty.
	Earlier, Later string
}

// windowOf returns the page that starts where the named parameter says.
func windowOf[T any](r *http.Request, param string, all []T) window[T] {
	from := start(r, param)
	if from >= len(all) {
		from = 0
	}
	return windowAt(r, param, all[from:min(from+pageRows, len(all))], from, len(all))
}

func start(r *http.Request, param string) int {
	from, _ := strconv.Atoi(r.URL.Query().Get(param))
	return max(from, 0)
}

// windowAt describes rows that have been cut from a list already.
func windowAt[T any](r *http.Request, param string, rows []T, from, total int) window[T] {
	query := r.URL.Query()
	link := func(from int) string {
		query.Del("done")
		query.Set(param, strconv.Itoa(from))
		return "?" + query.Encode()
	}
	w := window[T]{Rows: rows, Total: total, From: from, First: from + 1, Last: from + len(rows)}
	if from > 0 {
		w.Earlier = link(max(0, from-pageRows))
	}
	if w.Last < total {
		w.Later = link(w.Last)
	}
	return w
}
