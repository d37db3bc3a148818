package dav

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// listingConcurrency is the number of entries whose dead properties are fetched at once.
	listingConcurrency = 64
	// checksumBatchSize entries are described before the response starts, so that a refusal of one reaches rclone as a message.
	checksumBatchSize = 1 << 15
	keepaliveInterval = 20 * time.Second
	// maxListingAttempts is small, because a repeated listing finds the checksums of unchanged files in the cache.
	maxListingAttempts = 3

	multistatusStart, multistatusEnd = `<D:multistatus xmlns:D="DAV:">`, `</D:multistatus>`
)

// property is a name, the XML of the whole element, and the HTTP status of reading it.
type property struct {
	name   xml.Name
	xml    string
	status int
}

// propertyQuery is the body of a PROPFIND.
type propertyQuery struct {
	names                    []xml.Name
	includesAll, omitsValues bool
}

// hasName reports whether the query names a property in the DAV: namespace.
func (q propertyQuery) hasName(localName string) bool {
	return slices.Contains(q.names, xml.Name{Space: davNamespace, Local: localName})
}

func getContentType(name string) string {
	return cmp.Or(mime.TypeByExtension(path.Ext(name)), "application/octet-stream")
}

// isProtected reports whether a client may not set a property. Dead ones need another namespace.
func isProtected(name xml.Name) bool { return name.Space == davNamespace }

func (e *exchange) readQuery() (query propertyQuery, err error) {
	body, err := e.readBody("propfind")
	if err != nil {
		return query, err
	}
	query.omitsValues = body.findChild("propname") != nil
	query.includesAll = body == nil || query.omitsValues || body.findChild("allprop") != nil
	for _, requested := range cmp.Or(body.findChild("prop"), body.findChild("include")).listElements() {
		query.names = append(query.names, requested.name)
	}
	if !query.includesAll && len(query.names) == 0 {
		return query, newStatusError(http.StatusBadRequest, "propfind requests nothing, expected prop, allprop or propname")
	}
	return query, e.checkRcloneVendor(query)
}

func (e *exchange) servePropfind() error {
	query, err := e.readQuery()
	if err != nil {
		return err
	}
	depth := strings.ToLower(e.request.Header.Get("Depth"))
	if depth != "" && depth != "0" && depth != "1" && depth != "infinity" {
		return newStatusError(http.StatusBadRequest, "Depth is %q, expected 0 or 1", depth)
	}
	infos, err := e.loadStableInfos(func() ([]fs.FileInfo, error) {
		info, err := e.volume.Stat(e.ctx, e.path)
		return []fs.FileInfo{info}, err
	})
	if err != nil {
		return err
	}
	info := infos[0]
	if err := e.checkRcloneListingPath(info); err != nil {
		return err
	}
	if info.IsDir() && depth != "0" && depth != "1" {
		return e.refuseInfiniteDepth()
	}
	if query.includesAll || query.hasName("lockdiscovery") {
		if _, err := e.loadLocks(); err != nil {
			return err
		}
	}
	if len(e.locks) > 0 {
		if e.resolvedPath, err = e.resolvePath(e.path); err != nil {
			return err
		}
	}
	if err := e.loadCapacity(query); err != nil {
		return err
	}
	var own string
	if err := e.runWithKeepalive(func() (err error) {
		own, err = e.describeOwnResource(info, query)
		return err
	}); err != nil {
		return err
	}
	if info.IsDir() && depth == "1" {
		err = e.writeEntries(own, query)
	} else {
		err = e.appendMultistatus(own)
	}
	if err != nil {
		return err
	}
	e.clearFailedLookup(e.path)
	return e.writeXML(http.StatusMultiStatus, multistatusEnd)
}

func (e *exchange) refuseInfiniteDepth() error {
	return e.writeXML(http.StatusForbidden, `<D:error xmlns:D="DAV:"><D:propfind-finite-depth/></D:error>`)
}

// appendMultistatus starts the response if necessary.
func (e *exchange) appendMultistatus(text string) error {
	if !e.hasStartedBody {
		text = multistatusStart + text
	}
	return e.writeXML(http.StatusMultiStatus, text)
}

// runWithKeepalive sends white space until run returns, because checksums can take longer than a client's idle timeout.
func (e *exchange) runWithKeepalive(run func() error) error {
	done := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(keepaliveInterval):
				_ = e.appendMultistatus("\n") // A failure cancels e.ctx.
				_ = http.NewResponseController(e.response).Flush()
			}
		}
	})
	defer sender.Wait()
	defer close(done)
	return run()
}

// listResources returns the files and directories in e.path. WebDAV cannot represent other types.
func (e *exchange) listResources() ([]fs.FileInfo, error) {
	infos, err := e.loadStableInfos(func() ([]fs.FileInfo, error) { return e.readDirectory(e.path) })
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(infos, func(info fs.FileInfo) bool { return !info.IsDir() && !info.Mode().IsRegular() }), nil
}

// writeEntries first sends own, which describes the directory. If checksums are required, it delays that until the first batch.
func (e *exchange) writeEntries(own string, query propertyQuery) error {
	batchSize := checksumBatchSize
	if !e.requiresChecksums(query) {
		if err := e.appendMultistatus(own); err != nil {
			return err
		}
		own, batchSize = "", listingConcurrency
	}
	for attempt := 1; ; attempt++ {
		sentCount, err := e.writeListing(own, query, batchSize)
		if !errors.Is(err, errInodeReclaimed) || sentCount > 0 || attempt == maxListingAttempts {
			return err
		}
	}
}

// writeListing reads the directory, and sends own and every entry or fails. rclone deletes the copy of an omitted entry.
func (e *exchange) writeListing(own string, query propertyQuery, batchSize int) (sentCount int, err error) {
	infos, err := e.listResources()
	if err != nil {
		return 0, err
	}
	e.recordListing(len(infos))
	for batch := range slices.Chunk(infos, batchSize) {
		responses := make([]string, len(batch))
		if err := e.runWithKeepalive(func() error { return e.describeEntries(batch, query, responses) }); err != nil {
			return sentCount, err
		}
		if err := e.appendMultistatus(own + strings.Join(responses, "")); err != nil {
			return sentCount, err
		}
		own, sentCount = "", sentCount+len(batch)
	}
	for _, info := range infos {
		e.clearFailedLookup(path.Join(e.path, info.Name()))
	}
	return sentCount, e.appendMultistatus(own)
}

// describeEntries sets the response of each of infos. It starts no further one after an error, except after
// errInodeReclaimed, where it caches the other checksums for the next attempt.
func (e *exchange) describeEntries(infos []fs.FileInfo, query propertyQuery, responses []string) error {
	group, ctx := errgroup.WithContext(e.ctx)
	group.SetLimit(listingConcurrency)
	reclaimErrors := make([]error, len(infos))
	for index, info := range infos {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				responses[index], err = e.describeResource(path.Join(e.path, info.Name()), info, query)
			}
			if errors.Is(err, errInodeReclaimed) {
				reclaimErrors[index], err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(reclaimErrors...)
}

// describeResource returns a DAV:response. It makes a request only if query needs dead properties or checksums.
func (e *exchange) describeResource(name string, info fs.FileInfo, query propertyQuery) (string, error) {
	properties := e.listLiveProperties(name, info)
	if query.includesAll || slices.ContainsFunc(query.names, func(name xml.Name) bool { return !isProtected(name) }) {
		dead, err := e.loadDeadProperties(name)
		if err != nil && !isMissing(err) { // A file that was removed since info is described as it was.
			return "", err
		}
		for _, value := range dead {
			properties = append(properties, property{value.name, value.formatXML(), http.StatusOK})
		}
	}
	properties, err := e.addChecksums(properties, name, info, query)
	return formatProperties(e.prefix+name, info.IsDir(), query, properties), err
}

func (e *exchange) listLiveProperties(name string, info fs.FileInfo) (properties []property) {
	add := func(localName, value string) {
		text := fmt.Sprintf("<D:%s>%s</D:%[1]s>", localName, value)
		properties = append(properties, property{xml.Name{Space: davNamespace, Local: localName}, text, http.StatusOK})
	}
	if info.IsDir() {
		add("resourcetype", "<D:collection/>")
		if e.capacity != nil {
			add(availableBytesName, strconv.FormatUint(e.capacity.AvailableBytes, 10))
			add(usedBytesName, strconv.FormatUint(e.capacity.UsedBytes, 10))
		}
	} else {
		add("resourcetype", "")
		add("getcontentlength", strconv.FormatInt(info.Size(), 10))
		add("getcontenttype", escapeText(getContentType(name)))
		add("getetag", formatTag(getAttributes(info).ID, getAttributes(info).Generation))
	}
	add("displayname", escapeText(strings.TrimPrefix(path.Base(e.prefix+name), "/")))
	add("getlastmodified", info.ModTime().UTC().Format(http.TimeFormat))
	add("supportedlock", supportedLocksXML)
	var activeLocks strings.Builder
	for _, l := range e.locks.listContaining(name, path.Join(e.resolvedPath, name[len(e.path):])) {
		activeLocks.WriteString(l.formatXML(e.prefix))
	}
	add("lockdiscovery", activeLocks.String())
	return properties
}

// formatProperties returns a DAV:response with the properties that query selects.
func formatProperties(name string, isDirectory bool, query propertyQuery, properties []property) string {
	var found, failed, missing strings.Builder
	for _, p := range properties {
		switch {
		case query.omitsValues:
			found.WriteString(formatName(p.name))
		case p.status != http.StatusOK:
			failed.WriteString(formatPropstat(p.status, p.xml))
		case query.includesAll || slices.Contains(query.names, p.name):
			found.WriteString(p.xml)
		}
	}
	for _, requested := range query.names {
		if !slices.ContainsFunc(properties, func(p property) bool { return p.name == requested }) {
			missing.WriteString(formatName(requested))
		}
	}
	if isDirectory && !strings.HasSuffix(name, "/") {
		name += "/"
	}
	return formatResponse(name, formatPropstat(http.StatusOK, found.String())+failed.String()+formatPropstat(http.StatusNotFound, missing.String()))
}

func formatName(name xml.Name) string { return (&element{name: name}).formatXML() }

func formatResponse(name, propstats string) string {
	return "<D:response>" + formatHref(name) + propstats + "</D:response>"
}

func formatPropstat(status int, properties string) string {
	if properties == "" {
		return ""
	}
	return fmt.Sprintf("<D:propstat><D:prop>%s</D:prop><D:status>HTTP/1.1 %d %s</D:status></D:propstat>", properties, status, http.StatusText(status))
}
