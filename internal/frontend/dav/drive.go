package dav

import (
	"encoding/xml"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxRecordedVolumes bounds the volumeRecords of a drive. They outlast the open volume.
const maxRecordedVolumes = 4096

// drive serves each volume of a set as a collection of the read-only root.
type drive struct {
	set     *vfs.VolumeSet
	records *lru.Cache[format.VolumeID, *volumeRecords]
}

// NewDriveHandler is NewHandler for all volumes of set.
func NewDriveHandler(set *vfs.VolumeSet, password string, logger *slog.Logger) http.Handler {
	records, _ := lru.New[format.VolumeID, *volumeRecords](maxRecordedVolumes) // It fails only for a size below 1.
	return newServer(password, logger, drive{set, records}.routeVolume)
}

func (d drive) routeVolume(e *exchange) error {
	if e.path == "/" {
		return d.serveRoot(e)
	}
	name, _, isBelowVolume := strings.Cut(e.path[1:], "/")
	e.prefix = "/" + name
	e.path, _ = e.removePrefix(e.path)
	requestPath, hasPrefix := strings.CutPrefix(e.request.URL.Path, e.prefix)
	if !hasPrefix || cleanPath(requestPath) != e.path {
		return newStatusError(http.StatusBadRequest, "the path is %q, expected one that starts with %q and stays in it", e.request.URL.Path, e.prefix)
	}
	e.request = e.request.Clone(e.ctx)
	e.request.URL.Path = requestPath

	reference, err := d.set.Open(e.ctx, name)
	isCreation := e.request.Method == http.MethodPut || e.request.Method == "MKCOL" || e.request.Method == "LOCK"
	switch {
	case isCreation && !isBelowVolume && errors.Is(err, errcode.NotFound):
		return newStatusError(http.StatusForbidden, "the root has only volumes; create %q with 'blindfs volume create'", name)
	case isCreation && err != nil:
		return translateCreationError(err)
	case err != nil:
		return err
	}
	defer reference.Release()
	e.volume.Volume = reference.Volume
	for isKnown := false; !isKnown; {
		if e.volumeRecords, isKnown = d.records.Get(reference.ID); !isKnown {
			d.records.ContainsOrAdd(reference.ID, newVolumeRecords())
		}
	}
	return e.serveMethod()
}

// removePrefix returns the path within the volume for the clean path of a URL.
func (e *exchange) removePrefix(urlPath string) (name string, isInVolume bool) {
	name, isInVolume = strings.CutPrefix(urlPath, e.prefix)
	return cleanPath(name), isInVolume && (name == "" || name[0] == '/')
}

// removeConditionPrefixes refuses a condition on another volume, which no mutation of this one could depend on.
func (e *exchange) removeConditionPrefixes() error {
	for index, list := range e.conditionLists {
		if list.path == "" {
			continue
		}
		var isInVolume bool
		if e.conditionLists[index].path, isInVolume = e.removePrefix(list.path); !isInVolume {
			return newStatusError(http.StatusBadGateway, "If names %q, which is outside the volume %q", list.path, e.prefix)
		}
	}
	return nil
}

func (d drive) serveRoot(e *exchange) error {
	switch e.request.Method {
	case http.MethodOptions:
		e.serveOptions()
		return nil
	case "PROPFIND":
		return d.describeRoot(e)
	case http.MethodGet, http.MethodHead:
		e.response.Header().Set("Content-Type", "text/html; charset=utf-8")
		entries, err := d.set.List(e.ctx)
		for index := 0; index < len(entries) && err == nil; index++ {
			err = e.writeIndexEntry(entries[index].Name)
		}
		return err
	case "MKCOL":
		return newStatusError(http.StatusMethodNotAllowed, "the root exists")
	}
	return newStatusError(http.StatusForbidden, "method is %q, but the root of a drive is read-only", e.request.Method)
}

// describeRoot opens no volume, so it reports only the properties that need no key.
func (d drive) describeRoot(e *exchange) error {
	query, err := e.readQuery()
	if err != nil {
		return err
	}
	entries := []vfs.VolumeEntry{{}}
	switch e.request.Header.Get("Depth") {
	case "0":
	case "1":
		volumes, err := d.set.List(e.ctx)
		if err != nil {
			return err
		}
		entries = append(entries, volumes...)
	default:
		return e.refuseInfiniteDepth()
	}
	var body strings.Builder
	for _, entry := range entries {
		body.WriteString(formatProperties("/"+entry.Name, true, query, []property{
			{xml.Name{Space: davNamespace, Local: "resourcetype"}, "<D:resourcetype><D:collection/></D:resourcetype>", http.StatusOK},
			{xml.Name{Space: davNamespace, Local: "displayname"}, "<D:displayname>" + escapeText(entry.Name) + "</D:displayname>", http.StatusOK},
		}))
	}
	return e.appendMultistatus(body.String() + multistatusEnd)
}
