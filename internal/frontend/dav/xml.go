package dav

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

const (
	davNamespace = "DAV:"
	xmlNamespace = "http://www.w3.org/XML/1998/namespace"

	maxXMLBytes = 1 << 20
	// formatXML repeats the namespace for each element and attribute, so these bound its result.
	maxNodeCount      = 4096
	maxNamespaceBytes = 1024
)

// element is an XML element with resolved namespaces, or text if its name is empty.
type element struct {
	name       xml.Name
	attributes []xml.Attr
	children   []*element
	text       string
}

// parseXML returns the root element of document, or nil if it has none.
func parseXML(document []byte) (*element, error) {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	stack := []*element{{}}
	for nodeCount := 0; ; {
		token, err := decoder.Token()
		parent := stack[len(stack)-1]
		if errors.Is(err, io.EOF) {
			if len(parent.children) == 0 {
				return nil, nil
			}
			return parent.children[0], nil
		} else if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if nodeCount += 1 + len(token.Attr); nodeCount > maxNodeCount {
				return nil, fmt.Errorf("more than %d elements and attributes", maxNodeCount)
			}
			child, err := newElement(token)
			if err != nil {
				return nil, err
			}
			parent.children, stack = append(parent.children, child), append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			if len(stack) > 1 {
				parent.children = append(parent.children, &element{text: string(token)})
			}
		}
	}
}

func newElement(start xml.StartElement) (*element, error) {
	created := &element{name: start.Name}
	names := []xml.Name{start.Name}
	for _, attribute := range start.Attr {
		if attribute.Name.Space == "xmlns" && attribute.Value == "" {
			return nil, fmt.Errorf("prefix %q has an empty namespace", attribute.Name.Local)
		}
		if attribute.Name.Space != "xmlns" && attribute.Name != (xml.Name{Local: "xmlns"}) {
			created.attributes, names = append(created.attributes, attribute), append(names, attribute.Name)
		}
	}
	for _, name := range names {
		if len(name.Space) > maxNamespaceBytes {
			return nil, fmt.Errorf("a namespace has %d bytes, expected at most %d", len(name.Space), maxNamespaceBytes)
		}
		// The decoder checks a name only together with its prefix.
		if _, err := xml.NewDecoder(strings.NewReader("<" + name.Local + ">")).Token(); err != nil || strings.Contains(name.Local, ":") {
			return nil, fmt.Errorf("name %q is invalid", name.Local)
		}
	}
	return created, nil
}

// listElements returns the children that are not text. e may be nil.
func (e *element) listElements() []*element {
	if e == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.children), func(child *element) bool { return child.name.Local == "" })
}

// findChild returns the first child with a name in the DAV: namespace, or nil. e may be nil.
func (e *element) findChild(localName string) *element {
	for _, child := range e.listElements() {
		if child.name == (xml.Name{Space: davNamespace, Local: localName}) {
			return child
		}
	}
	return nil
}

// formatXML returns e with all the namespace declarations that it needs.
func (e *element) formatXML() string {
	var output strings.Builder
	e.writeTo(&output)
	return output.String()
}

func (e *element) writeTo(output *strings.Builder) {
	if e.name.Local == "" {
		output.WriteString(escapeText(e.text))
		return
	}
	fmt.Fprintf(output, `<%s xmlns="%s"`, e.name.Local, escapeText(e.name.Space))
	for index, attribute := range e.attributes {
		switch attribute.Name.Space {
		case "":
			output.WriteString(" ")
		case xmlNamespace:
			output.WriteString(" xml:")
		default:
			fmt.Fprintf(output, ` xmlns:a%d="%s" a%[1]d:`, index, escapeText(attribute.Name.Space))
		}
		fmt.Fprintf(output, `%s="%s"`, attribute.Name.Local, escapeText(attribute.Value))
	}
	output.WriteString(">")
	for _, child := range e.children {
		child.writeTo(output)
	}
	fmt.Fprintf(output, "</%s>", e.name.Local)
}

func escapeText(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text))
	return escaped.String()
}

func formatHref(name string) string {
	return "<D:href>" + escapeText((&url.URL{Path: name}).EscapedPath()) + "</D:href>"
}

// readBody returns the request's root element, which must be DAV:rootName, or nil for an empty body.
func (e *exchange) readBody(rootName string) (*element, error) {
	document, err := io.ReadAll(http.MaxBytesReader(e.response, e.request.Body, maxXMLBytes))
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "read an XML body of at most %d bytes: %v", maxXMLBytes, err)
	}
	if len(bytes.TrimSpace(document)) == 0 {
		return nil, nil
	}
	root, err := parseXML(document)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "parse the body: %v", err)
	}
	if root == nil || root.name != (xml.Name{Space: davNamespace, Local: rootName}) {
		return nil, newStatusError(http.StatusBadRequest, "the body is not a DAV:%s element", rootName)
	}
	return root, nil
}

// writeXML writes text, after status and the XML declaration on the first call.
func (e *exchange) writeXML(status int, text string) error {
	if !e.hasStartedBody {
		e.response.Header().Set("Content-Type", "application/xml; charset=utf-8")
		e.response.WriteHeader(status)
		e.hasStartedBody, text = true, xml.Header+text
	}
	_, err := e.response.Write([]byte(text))
	return err
}
