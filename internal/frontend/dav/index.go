package dav

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"path"
)

// serveIndex answers a GET or HEAD of a directory, with which clients probe whether it exists.
func (e *exchange) serveIndex() error {
	e.response.Header().Set("Content-Type", "text/html; charset=utf-8")
	if e.request.Method == http.MethodHead {
		return nil
	}
	infos, err := e.listResources()
	if err != nil {
		return err
	}
	for _, info := range infos {
		if err := e.writeIndexEntry(info.Name()); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) writeIndexEntry(name string) error {
	e.hasStartedBody = true
	target := (&url.URL{Path: path.Join(e.prefix, e.path, name)}).EscapedPath()
	_, err := fmt.Fprintf(e.response, "<a href=\"%s\">%s</a><br>\n", html.EscapeString(target), html.EscapeString(name))
	return err
}
