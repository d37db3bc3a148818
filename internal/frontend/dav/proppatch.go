package dav

import (
	"encoding/xml"
	"maps"
	"net/http"
	"slices"
	"strings"
)

const (
	// propertiesAttribute is the extended attribute with all dead properties, so that they change atomically.
	propertiesAttribute = "user.webdav.properties"
	maxPropertyBytes    = 32 << 10
)

const userAttributePrefix = "user."

// selectUserAttributes drops the extended attributes that must not pass to other contents, such as capabilities.
func selectUserAttributes(attributes map[string][]byte) map[string][]byte {
	maps.DeleteFunc(attributes, func(name string, _ []byte) bool { return !strings.HasPrefix(name, userAttributePrefix) })
	return attributes
}

func (e *exchange) loadDeadProperties(name string) ([]*element, error) {
	attributes, err := e.volume.ExtendedAttributes(e.ctx, name)
	if err != nil {
		return nil, err
	}
	// A mount can write anything to the attribute, which must not make the directory unlistable.
	root, _ := parseXML(attributes[propertiesAttribute])
	return slices.DeleteFunc(root.listElements(), func(value *element) bool { return isProtected(value.name) }), nil
}

// propertyChange sets or removes one property.
type propertyChange struct {
	value     *element
	isRemoval bool
}

func (e *exchange) readChanges() (changes []propertyChange, err error) {
	body, err := e.readBody("propertyupdate")
	if err != nil {
		return nil, err
	}
	for _, instruction := range body.listElements() {
		if name := instruction.name; name.Space == davNamespace && (name.Local == "set" || name.Local == "remove") {
			for _, value := range instruction.findChild("prop").listElements() {
				changes = append(changes, propertyChange{value, name.Local == "remove"})
			}
		}
	}
	if len(changes) == 0 {
		return nil, newStatusError(http.StatusBadRequest, "propertyupdate sets and removes no property")
	}
	return changes, nil
}

func (e *exchange) serveProppatch() error {
	changes, err := e.readChanges()
	if err != nil {
		return err
	}
	end, err := e.beginMutation()
	if err != nil {
		return err
	}
	defer end()
	properties, err := e.loadDeadProperties(e.path)
	if err != nil {
		return err
	}
	var accepted, refused strings.Builder
	for _, change := range changes {
		name := change.value.name
		properties = slices.DeleteFunc(properties, func(value *element) bool { return value.name == name })
		isValid := !isProtected(name)
		switch parseTime := findTimeParser(name); {
		case change.isRemoval:
		case parseTime != nil:
			if isValid = len(change.value.children) == 1; isValid {
				e.modifyTime, err = parseTime(strings.TrimSpace(change.value.children[0].text))
				isValid = err == nil
			}
		default:
			properties = append(properties, change.value)
		}
		if isValid {
			accepted.WriteString(formatName(name))
		} else {
			refused.WriteString(formatName(name))
		}
	}
	status := http.StatusFailedDependency
	if refused.Len() == 0 {
		if status, err = e.storeProperties(properties); err != nil {
			return err
		}
	}
	propstats := formatPropstat(http.StatusForbidden, refused.String()) + formatPropstat(status, accepted.String())
	return e.writeXML(http.StatusMultiStatus, multistatusStart+formatResponse(e.prefix+e.request.URL.Path, propstats)+multistatusEnd)
}

// storeProperties replaces the dead properties, and applies e.modifyTime.
func (e *exchange) storeProperties(properties []*element) (status int, err error) {
	document := []byte((&element{name: xml.Name{Space: davNamespace, Local: "prop"}, children: properties}).formatXML())
	if root, _ := parseXML(document); root == nil || len(document) > maxPropertyBytes { // nil past maxNodeCount
		return http.StatusInsufficientStorage, nil
	}
	if len(properties) == 0 {
		err = e.volume.RemoveExtendedAttribute(e.ctx, e.path, propertiesAttribute)
	} else {
		err = e.volume.SetExtendedAttribute(e.ctx, e.path, propertiesAttribute, document)
	}
	if err == nil {
		err = e.applyModifyTime(e.path)
	}
	return http.StatusOK, err
}
