package deliveryfile

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// A node is a key of a TOML document. It adds the line and the order, which the decoded maps lack.
type node struct {
	name string
	// line is that of the key's first occurrence.
	line     int
	value    any
	children []*node
}

// decodeDocument returns the root table of content.
func decodeDocument(content []byte) (*node, error) {
	var values map[string]any
	if err := toml.Unmarshal(content, &values); err != nil {
		return nil, err
	}
	root := &node{value: values}
	var parser unstable.Parser
	parser.Reset(content)
	for table := root; parser.NextExpression(); {
		if expression := parser.Expression(); expression.Kind == unstable.KeyValue {
			table.addKey(content, expression)
		} else {
			table = root.addKey(content, expression)
		}
	}
	return root, parser.Error()
}

// addKey returns the node of the dotted key of expression, which is a table's header or a key with a value.
func (n *node) addKey(content []byte, expression *unstable.Node) *node {
	for parts := expression.Key(); parts.Next(); {
		name := string(parts.Node().Data)
		index := slices.IndexFunc(n.children, func(child *node) bool { return child.name == name })
		if index < 0 {
			table, _ := n.value.(map[string]any)
			line := 1 + bytes.Count(content[:parts.Node().Raw.Offset], []byte("\n"))
			index, n.children = len(n.children), append(n.children, &node{name: name, line: line, value: table[name]})
		}
		n = n.children[index]
	}
	if expression.Kind == unstable.KeyValue && expression.Value().Kind == unstable.InlineTable {
		for members := expression.Value().Children(); members.Next(); {
			n.addKey(content, members.Node())
		}
	}
	return n
}

func (n *node) isTable() bool {
	_, isTable := n.value.(map[string]any)
	return isTable
}

func (n *node) getString() (string, error) {
	text, isString := n.value.(string)
	if !isString {
		return "", n.newError("%s must be a string", n.name)
	}
	return text, nil
}

func (n *node) newError(format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", n.line, fmt.Errorf(format, arguments...))
}
