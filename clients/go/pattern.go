//go:build go1.23

package switchback

import "net/http"

func handBackPattern(given, r *http.Request) {
	if given.Pattern != r.Pattern {
		r.Pattern = given.Pattern
	}
}
