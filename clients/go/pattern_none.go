//go:build !go1.23

package switchback

import "net/http"

func handBackPattern(_, _ *http.Request) {}
