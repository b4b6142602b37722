package compare

import hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"

// ApplySelection compiles the rules of spec, and applies them.
func (c *Config) ApplySelection(spec *hopcopyv1.JobSpec) error {
	rules, err := CompileRules(spec)
	if err == nil {
		c.ApplyRules(rules)
	}
	return err
}
