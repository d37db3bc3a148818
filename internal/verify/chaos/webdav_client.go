package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
)

// webDAVClient is a frontEndClient that sends HTTP requests.
type webDAVClient struct {
	*worker
	// root includes the user name and the password.
	root *url.URL
}

func (w *worker) runWebDAVClient(ctx context.Context) error {
	root, err := url.Parse(w.options.WebDAVURL)
	if err != nil {
		return err
	}
	return w.runFrontEndClient(ctx, &webDAVClient{worker: w, root: root})
}

func (c *webDAVClient) closeFiles() {}

func (c *webDAVClient) callEntries(operation history.Operation) {
	methods := map[history.Kind]string{history.Publish: http.MethodPut, history.Rename: "MOVE", history.Remove: http.MethodDelete, history.Lookup: http.MethodGet}
	if operation.Method = methods[operation.Kind]; operation.Method == "" {
		return
	}
	header := http.Header{}
	if operation.Kind == history.Rename {
		header.Set("Destination", "/"+url.PathEscape(getEntryName(operation.File, operation.Target)))
	}
	_ = c.recordFrontEndCall(operation, func(operation *history.Operation) error {
		result, err := c.sendRequest(operation.Method, getEntryName(operation.File, operation.Entry), header, operation.Data)
		if operation.Kind == history.Lookup {
			operation.Data = result.body
		}
		return err
	})
}

// callFiles reads the files of the mounts and of the SDK's clients, and overwrites the former in place.
func (c *webDAVClient) callFiles(now time.Time) {
	shared := c.getRoundName("shared", now, edgeFileLifetime)
	if tag, err := c.getFile(shared); err == nil && c.isMutator() {
		operation := history.Operation{File: shared, Kind: history.Replace, Method: "PUT If-Match", Data: c.newPayload(format.BlockSize + 500)}
		_ = c.recordFrontEndCall(operation, func(*history.Operation) error {
			_, err := c.sendRequest(http.MethodPut, shared, http.Header{"If-Match": {tag}}, operation.Data)
			return err
		})
	}
	_, _ = c.getFile(shared)
	_, _ = c.getFile(c.getRoundName("edge", now, edgeFileLifetime))
}

// callExtended races a conditional PUT or DELETE with the SDK's calls on the register.
func (c *webDAVClient) callExtended(now time.Time) {
	var version webDAVResult
	lookup := c.newRegisterCall(now, history.Lookup, http.MethodGet, nil)
	name := getEntryName(lookup.File, lookup.Entry)
	_ = c.recordFrontEndCall(lookup, func(operation *history.Operation) (err error) {
		version, err = c.sendRequest(http.MethodGet, name, nil, nil)
		operation.Data = version.body
		return err
	})
	if len(version.body) == 0 {
		return
	}
	kind, method := history.Publish, http.MethodPut
	if c.random.IntN(3) == 0 {
		kind, method = history.Remove, http.MethodDelete
	}
	_ = c.recordFrontEndCall(c.newRegisterCall(now, kind, method+" If-Match", version.body), func(operation *history.Operation) error {
		_, err := c.sendRequest(method, name, http.Header{"If-Match": {version.tag}}, operation.Data)
		return err
	})
}

// getFile creates a file unless it exists, records a read of all of it, and returns its ETag.
func (c *webDAVClient) getFile(name string) (tag string, err error) {
	err = c.recordFrontEndCall(history.Operation{File: name, Kind: history.Read, Method: http.MethodGet, Length: format.MaxFileSize}, func(operation *history.Operation) error {
		result, err := c.sendRequest(http.MethodGet, name, nil, nil)
		if result.status == http.StatusNotFound {
			if result, err = c.sendRequest(http.MethodPut, name, http.Header{"If-None-Match": {"*"}}, nil); err == nil || result.status == http.StatusPreconditionFailed {
				result, err = c.sendRequest(http.MethodGet, name, nil, nil)
			}
		}
		operation.Data, tag = result.body, result.tag
		return err
	})
	return tag, err
}

type webDAVResult struct {
	status int
	tag    string
	body   []byte
}

// sendRequest returns an error unless the status is 2xx.
func (c *webDAVClient) sendRequest(method, name string, header http.Header, body []byte) (result webDAVResult, err error) {
	request, err := http.NewRequestWithContext(context.Background(), method, c.root.JoinPath(name).String(), bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	switch result.status = response.StatusCode; {
	case result.status == http.StatusNotFound:
		return result, fs.ErrNotExist
	case result.status == http.StatusPreconditionFailed && header.Get("If-Match") != "":
		return result, fmt.Errorf("%w: %s", history.ErrRefused, response.Status)
	case result.status >= http.StatusMultipleChoices:
		return result, fmt.Errorf("%s %s: %s: %q", method, name, response.Status, body)
	}
	result.tag, result.body = response.Header.Get("ETag"), body
	return result, err
}
