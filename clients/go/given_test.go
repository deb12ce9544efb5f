package switchback

import (
	"bytes"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestAWriterHasEveryMethodOfTheServers(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		kinds := make(chan reflect.Type, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			kinds <- reflect.TypeOf(w)
		}))
		server.EnableHTTP2 = isHTTP2
		server.StartTLS()
		must(server.Client().Get(server.URL)).Body.Close()
		server.Close()
		for kind, i := <-kinds, 0; i < kind.NumMethod(); i++ {
			if _, ok := reflect.TypeOf(new(responseWriter)).MethodByName(kind.Method(i).Name); !ok {
				t.Errorf("it lacks %s", kind.Method(i).Name)
			}
		}
	}
}

func TestAnUploadLeavesNoFileAndOuterLayersSeeWhatTheHandlerParsed(t *testing.T) {
	n, folder, routes := testNode(t), t.TempDir(), http.NewServeMux()
	t.Setenv("TMPDIR", folder)
	routes.HandleFunc("/fares/", func(_ http.ResponseWriter, r *http.Request) {
		if err := r.ParseMultipartForm(1); err != nil || len(must(os.ReadDir(folder))) != 1 {
			t.Errorf("the upload is not in a file: %v", err)
		}
	})
	var seen [][]any
	for _, handler := range []http.Handler{routes, n.Middleware(routes)} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handler.ServeHTTP(w, r)
			var pattern string
			if field := reflect.ValueOf(*r).FieldByName("Pattern"); field.IsValid() {
				pattern = field.String()
			}
			seen = append(seen, []any{r.Form, r.PostForm, pattern})
		}))
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		form.WriteField("from", "Oslo")
		io.WriteString(must(form.CreateFormFile("fares", "fares.csv")), "many bytes")
		form.Close()
		must(server.Client().Post(server.URL+"/fares/?to=Rome", form.FormDataContentType(), &body)).Body.Close()
		server.Close()
	}
	if left := must(os.ReadDir(folder)); len(left) > 0 || !reflect.DeepEqual(seen[0], seen[1]) {
		t.Errorf("it left %v, and outer layers saw %v", left, seen)
	}
}

func TestAHangUpIsUnknownOnlyAfterLongWorkWithTheBodyUnread(t *testing.T) {
	for name, c := range map[string]struct {
		readingMs, endedMs, nowMs int64
		want                      bool
	}{
		"refused at once":  {0, 0, 2, false},
		"never read":       {0, 0, 400, true},
		"read first":       {1, 2, 400, false},
		"read last":        {1, 399, 400, true},
		"read in between":  {1, 300, 400, false},
		"uploaded slowly":  {395, 399, 400, false},
		"read only a part": {1, 0, 400, true},
	} {
		var body watchedBody
		body.readingNs.Store(c.readingMs * 1e6)
		body.endedNs.Store(c.endedMs * 1e6)
		if body.hidesHangUp(0, c.nowMs*1e6) != c.want {
			t.Errorf("%s is wrong", name)
		}
	}
	for _, reader := range []string{"nobody", "the handler", "an outer form", "an outer copy"} {
		n := testNode(t)
		measured := n.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if reader == "the handler" {
				must(io.ReadAll(r.Body))
			}
			time.Sleep(longestUnwatched + time.Millisecond)
		}))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch reader {
			case "an outer form":
				r.PostFormValue("token")
			case "an outer copy":
				r.Body = io.NopCloser(bytes.NewBuffer(must(io.ReadAll(r.Body))))
			}
			measured.ServeHTTP(w, r)
		}))
		must(server.Client().Post(server.URL, "application/x-www-form-urlencoded", strings.NewReader("token=a"))).Body.Close()
		server.Close()
		if abandoned := heldRows(n)[0][2]; math.IsNaN(abandoned) != (reader == "nobody") || abandoned == 1 {
			t.Errorf("abandoned is %v where %s has read the body", abandoned, reader)
		}
	}
}

func TestAnOuterLayersLimitStillHoldsForAForm(t *testing.T) {
	for limit, fits := range map[int64]bool{12 << 20: true, 1 << 20: false} {
		r := httptest.NewRequest("POST", "/", strings.NewReader("a="+strings.Repeat("x", 11<<20)))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		http.MaxBytesHandler(testNode(t).Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if err := r.ParseForm(); (err == nil) != fits {
				t.Errorf("a limit of %d gave %v", limit, err)
			}
		})), limit).ServeHTTP(httptest.NewRecorder(), r)
	}
}
