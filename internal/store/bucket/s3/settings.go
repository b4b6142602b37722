package s3

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	aclHeader        = "X-Amz-Acl"
	encryptionHeader = "X-Amz-Server-Side-Encryption"

	bucketOwnerACL    = "bucket-owner-full-control"
	managedEncryption = "AES256"
	kmsEncryption     = "aws:kms"
)

func validateSettings(settings store.Settings) error {
	if settings.EncryptionKey != "" && settings.ServerSideEncryption == managedEncryption {
		return fmt.Errorf("server_side_encryption is %s, which takes no KMS key", managedEncryption)
	}
	return cmp.Or(
		bucket.ValidateChoice("acl", settings.ACL, bucketOwnerACL, "bucket-owner-read", "private", "authenticated-read",
			"aws-exec-read", "public-read", "public-read-write"),
		bucket.ValidateChoice("server_side_encryption", settings.ServerSideEncryption,
			managedEncryption, kmsEncryption, "aws:kms:dsse"))
}

// listPolicyRequirements covers the conditions s3:x-amz-acl and s3:x-amz-server-side-encryption. No request can find the
// value of a condition on the KMS key.
func listPolicyRequirements(settings store.Settings) (requirements []bucket.PolicyRequirement) {
	if settings.ServerSideEncryption == "" && settings.EncryptionKey == "" {
		managed, kms := settings, settings
		managed.ServerSideEncryption, kms.ServerSideEncryption = managedEncryption, kmsEncryption
		requirements = []bucket.PolicyRequirement{
			{Settings: managed, Description: `"server_side_encryption = AES256"`},
			{Settings: kms, Description: `"server_side_encryption = aws:kms" (ask the owner for the sse_kms_key_id)`},
		}
	}
	if settings.ACL == bucketOwnerACL {
		return requirements
	}
	const aclDescription = `"acl = ` + bucketOwnerACL + `"`
	for _, combined := range requirements {
		combined.Settings.ACL, combined.Description = bucketOwnerACL, aclDescription+" and "+combined.Description
		requirements = append(requirements, combined)
	}
	settings.ACL = bucketOwnerACL
	return append([]bucket.PolicyRequirement{{Settings: settings, Description: aclDescription}}, requirements...)
}

// formatSettings returns the headers that give a new object the configured class, ACL, encryption and tags.
func (c *client) formatSettings(target bucket.Target) map[string]string {
	settings := c.requester.GetSettings(target)
	tags := url.Values{}
	for name, value := range settings.ParseTags() {
		tags.Set(name, value)
	}
	headers := formatEncryption(settings)
	headers["X-Amz-Storage-Class"], headers["X-Amz-Tagging"] = settings.StorageClass, encodeTags(tags)
	headers[aclHeader] = settings.ACL
	return headers
}

func formatEncryption(settings store.Settings) map[string]string {
	headers := map[string]string{encryptionHeader: settings.ServerSideEncryption}
	if settings.EncryptionKey != "" {
		headers[encryptionHeader] = cmp.Or(settings.ServerSideEncryption, kmsEncryption)
		headers[encryptionHeader+"-Aws-Kms-Key-Id"] = settings.EncryptionKey
	}
	return headers
}
