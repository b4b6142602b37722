package storeurl

import "regexp"

var numberPattern = regexp.MustCompile(`[0-9]+`)

// MaskNumbers returns the same text for names or URLs that differ only in their numbers, which form a series.
func MaskNumbers(name string) string { return numberPattern.ReplaceAllString(name, "0") }
