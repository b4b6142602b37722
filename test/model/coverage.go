package model

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Coverage counts the job states, report rows, faults and other cases that histories have reached.
// Concurrent histories may share one.
type Coverage struct {
	mutex        sync.Mutex
	countsByName map[string]int
}

func (c *Coverage) addCase(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countsByName == nil {
		c.countsByName = map[string]int{}
	}
	c.countsByName[name]++
}

// CountCase returns how often name was reached.
func (c *Coverage) CountCase(name string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countsByName[name]
}

func (c *Coverage) String() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.countsByName)) {
		fmt.Fprintf(&text, "%8d %s\n", c.countsByName[name], name)
	}
	return text.String()
}
