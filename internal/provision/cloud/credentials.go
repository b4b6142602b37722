package cloud

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// memoryDirectory is a tmpfs.
const memoryDirectory = "/dev/shm"

// environmentMutex keeps ReadVariables from mixing two installed Credentials.
var environmentMutex sync.RWMutex

// Credentials configure a provider's SDK without the user's home directory or tools.
type Credentials struct {
	Variables map[string]string
	// Files maps the name of a variable to the content of the file that it must name.
	Files map[string][]byte
	// Expiry is zero if the credentials do not expire.
	Expiry time.Time
	// Account identifies the account of credentials that expire, if it is known.
	Account string
}

// Install puts c into the environment of this process, without writing to a disk. A Driver that was connected with
// expiring credentials then uses c instead.
func (c Credentials) Install() (err error) {
	environmentMutex.Lock()
	defer environmentMutex.Unlock()
	for name, value := range c.Variables {
		if value == "" {
			err = errors.Join(err, os.Unsetenv(name))
		} else {
			err = errors.Join(err, os.Setenv(name, value))
		}
	}
	for name, content := range c.Files {
		path := filepath.Join(memoryDirectory, name)
		err = errors.Join(err, os.WriteFile(path, content, 0o600), os.Setenv(name, path))
	}
	return err
}

// ReadVariables returns the values that the named environment variables have between two calls of Install.
func ReadVariables(names ...string) (values []string) {
	environmentMutex.RLock()
	defer environmentMutex.RUnlock()
	for _, name := range names {
		values = append(values, os.Getenv(name))
	}
	return values
}
