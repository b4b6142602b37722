// Package remote reads the named remotes of the configuration file, and opens the locations of a job with them.
package remote

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ErrUnknown means that the configuration file does not have a remote.
var ErrUnknown = errors.New("unknown remote")

var namePattern = regexp.MustCompile(`^\w[\w-]{0,63}$`)

// schemeByType includes rclone's names.
var schemeByType = map[string]string{
	"s3": storeurl.SchemeS3, "az": storeurl.SchemeAzure, "azureblob": storeurl.SchemeAzure,
	"gs": storeurl.SchemeGCS, "gcs": storeurl.SchemeGCS, "google cloud storage": storeurl.SchemeGCS,
}

// Remote is one section of the configuration file.
type Remote struct {
	Name string `ini:"-"`
	// Scheme is that of the remote's URLs.
	Scheme string `ini:"type"`
	// URL, if set, makes the URLs below it use this remote without naming it.
	URL string `ini:"url"`
	// Region, if set, is a region of the profile.
	Region string `ini:"region"`
	// HasClusterCredentials means that only the coordinators' remote of this name has the credentials.
	HasClusterCredentials bool `ini:"cluster_credentials"`
	// SASURL stands for the endpoint, the token and the URL of an Azure container.
	SASURL string `ini:"sas_url"`
	// CACertificatePath is the file of Credential.Transport.CABundle.
	CACertificatePath string           `ini:"ca_cert"`
	Credential        store.Credential `ini:"-"`
	Settings          store.Settings   `ini:"-"`
}

// rcloneKeys holds the keys that set a field of another name.
type rcloneKeys struct {
	ObjectACL      string `ini:"object_acl"`
	KMSKeyID       string `ini:"sse_kms_key_id"`
	AccessTier     string `ini:"access_tier"`
	ForcePathStyle bool   `ini:"force_path_style"`
}

func (k rcloneKeys) applyToRemote(r *Remote) error {
	r.Credential.Transport.UsesVirtualHosts = !k.ForcePathStyle
	setField := func(field *string, value, keys string) error {
		if *field != "" && value != "" {
			return fmt.Errorf("%s are two names of one setting, expected only one", keys)
		}
		*field += value
		return nil
	}
	return cmp.Or(setField(&r.Settings.ACL, k.ObjectACL, "acl and object_acl"),
		setField(&r.Settings.EncryptionKey, k.KMSKeyID, "encryption_key and sse_kms_key_id"),
		setField(&r.Settings.StorageClass, k.AccessTier, "storage_class and access_tier"))
}

// IsName reports whether a remote may have the name.
func IsName(name string) bool { return namePattern.MatchString(name) && !backend.IsScheme(name) }

// File is the path of a configuration file, as config.Load takes it. Each call reads the file again, so that a
// long-lived process sees renewed credentials.
type File string

// ListRemotes returns all remotes in file order.
func (f File) ListRemotes() (remotes []Remote, _ error) {
	file, err := config.Load(string(f))
	if err != nil {
		return nil, err
	}
	for _, name := range file.ListSections() {
		if name == config.ClusterSection {
			continue
		}
		remote, keys := Remote{Name: name}, rcloneKeys{ForcePathStyle: true}
		if err := file.DecodeSection(name, &remote, &remote.Credential, &remote.Settings, &keys); err != nil {
			return nil, err
		}
		err := cmp.Or(keys.applyToRemote(&remote), remote.expandSASURL(), remote.resolveFields(filepath.Dir(file.Path)))
		if err != nil {
			return nil, fmt.Errorf("%s: [%s]: %w", file.Path, name, err)
		}
		remotes = append(remotes, remote)
	}
	return remotes, nil
}

// ReadRemote returns ErrUnknown if no remote has the name.
func (f File) ReadRemote(name string) (Remote, error) {
	remotes, err := f.ListRemotes()
	var names []string
	for _, remote := range remotes {
		if remote.Name == name {
			return remote, nil
		}
		names = append(names, remote.Name)
	}
	path, _ := config.ResolvePath(string(f))
	return Remote{}, cmp.Or(err, fmt.Errorf("%w %q: %s has %q", ErrUnknown, name, path, names))
}

func (r *Remote) expandSASURL() error {
	if r.SASURL == "" {
		return nil
	}
	address, token, _ := strings.Cut(r.SASURL, "?")
	parts, err := sas.ParseURL(address)
	if err != nil || parts.Host == "" || token == "" {
		return errors.New("sas_url is not https://ACCOUNT.blob.core.windows.net/CONTAINER?TOKEN")
	}
	hostAccount, _, _ := strings.Cut(parts.Host, ".")
	r.Scheme = cmp.Or(r.Scheme, storeurl.SchemeAzure)
	r.Credential.SASToken = token
	r.Credential.Account = cmp.Or(parts.IPEndpointStyleInfo.AccountName, hostAccount)
	r.Credential.Endpoint = parts.Scheme + "://" + parts.Host + "/" + parts.IPEndpointStyleInfo.AccountName
	if parts.ContainerName != "" {
		r.URL = cmp.Or(r.URL, "az://"+parts.ContainerName+"@"+r.Credential.Account+"/"+parts.BlobName)
	}
	return nil
}

// resolveFields makes a file's path relative to directory, and validates and normalizes the other fields.
func (r *Remote) resolveFields(directory string) (err error) {
	r.URL, _ = storeurl.Canonicalize(strings.TrimSuffix(r.URL, "/"))
	typeName := cmp.Or(r.Scheme, storeurl.ParseScheme(r.URL))
	r.Scheme = schemeByType[strings.ToLower(typeName)]
	switch endpoint := r.Credential.Endpoint; {
	case !IsName(r.Name):
		return errors.New(`expected a name of up to 64 letters, digits, "_" and "-" that is not a URL scheme`)
	case r.Scheme == "":
		return fmt.Errorf("type is %q, expected s3, gs or az", typeName)
	case r.URL != "" && storeurl.ParseScheme(r.URL) != r.Scheme:
		return fmt.Errorf("url does not start with %s://", r.Scheme)
	case (r.Credential.AccessKeyID == "") != (r.Credential.SecretAccessKey == ""):
		return errors.New("access_key_id and secret_access_key must be set together")
	case endpoint != "" && storeurl.ParseScheme(endpoint) == "":
		r.Credential.Endpoint = "https://" + endpoint
	}
	provider, _, _ := backend.FindProvider(r.Scheme + "://")
	r.Credential.Region = r.Region[strings.Index(r.Region, ":")+1:]
	if r.Region != "" && !strings.Contains(r.Region, ":") {
		r.Region = provider.RegionPrefix + r.Region
	}
	r.Credential.ServiceAccountFile = resolvePath(directory, r.Credential.ServiceAccountFile)
	r.CACertificatePath = resolvePath(directory, r.CACertificatePath)
	r.Settings, err = provider.ResolveSettings(r.Settings)
	return cmp.Or(err, storeurl.RejectSecret(r.URL), storeurl.RejectSecret(r.Credential.Endpoint))
}

func resolvePath(directory, path string) string {
	if relativePath, isInHome := strings.CutPrefix(path, "~/"); isInHome {
		return filepath.Join(os.Getenv("HOME"), relativePath)
	} else if path != "" && !filepath.IsAbs(path) {
		return filepath.Join(directory, path)
	}
	return path
}
