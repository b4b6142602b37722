package store

import (
	"context"
	"strings"
	"time"
)

// Credential is the endpoint of a bucket and the means to authenticate there. The "ini" tags are the keys of a remote.
//
// A configured Credential may refer to files or to a provider's default chain. An exported one is self-contained.
// An issued one, which is all that a gateway gets, is the most short-lived form that signs requests.
type Credential struct {
	Endpoint string `ini:"endpoint" json:",omitzero"`
	Account  string `ini:"account" json:",omitzero"`
	// Region is the provider's name of the bucket's region, for a grant that may not ask for it.
	Region string `ini:"-" json:",omitzero"`
	// Expiry is zero if it is unknown.
	Expiry    time.Time `ini:"-" json:",omitzero"`
	Transport Transport `ini:"-" json:",omitzero"`

	Profile         string `ini:"profile" json:"-"`
	AccessKeyID     string `ini:"access_key_id" json:",omitzero"`
	SecretAccessKey string `ini:"secret_access_key" json:",omitzero"`
	SessionToken    string `ini:"session_token" json:",omitzero"`
	RoleARN         string `ini:"role_arn" json:",omitzero"`
	ExternalID      string `ini:"role_external_id" json:",omitzero"`

	ServiceAccountFile string `ini:"service_account_file" json:"-"`
	GoogleJSON         string `ini:"-" json:",omitzero"`
	// AccessToken is the bearer token of Cloud Storage or Azure.
	AccessToken string `ini:"-" json:",omitzero"`

	Key          string `ini:"key" json:",omitzero"`
	SASToken     string `ini:"sas_token" json:",omitzero"`
	TenantID     string `ini:"tenant" json:",omitzero"`
	ClientID     string `ini:"client_id" json:",omitzero"`
	ClientSecret string `ini:"client_secret" json:",omitzero"`
}

// Transport holds the settings that reach a server. They are sent with its credentials, because a rented machine has
// neither the user's environment nor files.
type Transport struct {
	// CABundle holds, as PEM, certificate authorities that are trusted in addition to the system's.
	CABundle string `json:",omitzero"`
	// OmitsRequestChecksums and OmitsResponseChecksums keep x-amz-checksum-* headers from an S3-compatible server.
	OmitsRequestChecksums, OmitsResponseChecksums bool `json:",omitzero"`
	// UsesVirtualHosts puts the bucket of an S3-compatible server into the host name instead of the path.
	UsesVirtualHosts bool `json:",omitzero"`
	// UsesFIPS and UsesDualStack select those endpoints of Amazon S3.
	UsesFIPS, UsesDualStack bool `json:",omitzero"`
}

// String omits the secrets.
func (c Credential) String() string { return "credential for " + c.Endpoint }

// A CredentialLoader returns an exported Credential. It is called again before that expires, and after a denial.
type CredentialLoader func(context.Context) (Credential, error)

// Settings holds a bucket's options. The "ini" tags are the keys of a remote.
type Settings struct {
	// StorageClass and Tags, which are NAME=VALUE, apply to written objects but not to hopcopy's own files.
	StorageClass string   `ini:"storage_class"`
	Tags         []string `ini:"tags"`
	// EncryptionKey is a KMS key, or an Azure encryption scope.
	EncryptionKey string `ini:"encryption_key"`
	// ACL is a canned ACL of S3, or a predefined one of Cloud Storage. ServerSideEncryption is an algorithm of S3.
	// Like EncryptionKey, they apply to every write, because a bucket policy may require them.
	ACL                  string `ini:"acl"`
	ServerSideEncryption string `ini:"server_side_encryption"`

	RequesterPays  bool   `ini:"requester_pays"`
	BillingProject string `ini:"billing_project"`
	IsAnonymous    bool   `ini:"anonymous"`
}

// ParseTags returns nil if there are no tags.
func (s Settings) ParseTags() map[string]string {
	if len(s.Tags) == 0 {
		return nil
	}
	tags := map[string]string{}
	for _, tag := range s.Tags {
		name, value, _ := strings.Cut(tag, "=")
		tags[name] = value
	}
	return tags
}
