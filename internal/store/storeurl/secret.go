package storeurl

import (
	"fmt"
	"regexp"
)

// secretPattern matches a URL with a password, a query, or a field of a connection string or of a signature.
var secretPattern = regexp.MustCompile(`(?i)^[^/]*//[^/]*:.*@|\?[\w.-]+=|[?&;/](sig|[\w-]*signature|accountkey)(=|%3D)`)

// mistypedSecretPattern matches a signature in the query of a URL that lacks a slash, or of a remote's path.
var mistypedSecretPattern = regexp.MustCompile(`(?i)^[\w+.-]+:[^=]*\?(.*&)?(sig|[\w-]*signature)=`)

// arnPattern matches an ARN in place of a bucket. Its colons precede no password.
var arnPattern = regexp.MustCompile(`^s3://arn:aws[\w:.-]*`)

// RejectSecret returns an error, which does not repeat location, if that is a URL that may contain a credential.
func RejectSecret(location string) error {
	scheme := ParseScheme(location)
	pattern, description := secretPattern, scheme+":// URL"
	if scheme == "" {
		pattern, description = mistypedSecretPattern, "location"
	}
	location = arnPattern.ReplaceAllString(location, "s3://arn")
	if scheme == SchemeFile || scheme == SchemeSynthetic || !pattern.MatchString(location) {
		return nil
	}
	return fmt.Errorf("the %s has a query or a password, expected only a bucket and a prefix; "+
		"put credentials in a remote or in the environment, such as a SAS token in AZURE_STORAGE_SAS_TOKEN", description)
}
