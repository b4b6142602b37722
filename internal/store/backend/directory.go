package backend

import "net/url"

// GetDirectory returns the path of a directory location. It returns any other location unchanged, and false.
func GetDirectory(location string) (path string, isDirectory bool) {
	scheme := parseScheme(location)
	if parsed, err := url.Parse(location); err == nil && scheme == "file" {
		return parsed.Path, true
	}
	return location, scheme == ""
}
