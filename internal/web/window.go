package web

import (
	"net/http"
	"strconv"
)

const pageRows = 100

// A window is one page of a long list.
type window[T any] struct {
	Rows        []T
	Total       int
	First, Last int // counted from 1
	// Earlier and Later are links, or empty.
	Earlier, Later string
}

// windowOf returns the page that starts where the named parameter says.
func windowOf[T any](r *http.Request, param string, all []T) window[T] {
	query := r.URL.Query()
	from, _ := strconv.Atoi(query.Get(param))
	if from < 0 || from >= len(all) {
		from = 0
	}
	to := min(from+pageRows, len(all))
	link := func(from int) string {
		query.Del("done")
		query.Set(param, strconv.Itoa(from))
		return "?" + query.Encode()
	}
	w := window[T]{Rows: all[from:to], Total: len(all), First: from + 1, Last: to}
	if from > 0 {
		w.Earlier = link(max(0, from-pageRows))
	}
	if to < len(all) {
		w.Later = link(to)
	}
	return w
}
