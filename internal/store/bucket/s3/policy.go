package s3

import (
	"encoding/json"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A statement is part of an IAM policy.
type statement struct {
	Effect    string
	Action    []string
	Resource  string
	Condition map[string]map[string]string `json:",omitempty"`
}

// describeLeastGrant returns an IAM policy.
func describeLeastGrant(bucketName, prefix string, settings store.Settings, isWritten, isCompatible bool) string {
	prefix = strings.NewReplacer("*", "${*}", "?", "${?}", "$", "${$}").Replace(prefix)
	bucketARN, objectPrefix := formatARNs(bucketName)
	var statements []statement
	allowActions := func(resource string, actions ...string) {
		statements = append(statements, statement{Effect: "Allow", Action: actions, Resource: resource})
	}
	allowActions(bucketARN, "s3:ListBucket")
	if prefix != "" {
		statements[0].Condition = map[string]map[string]string{"StringLike": {"s3:prefix": prefix + "*"}}
	}
	objectActions := []string{"s3:GetObject"}
	keyActions := []string{"kms:Decrypt"}
	if isWritten {
		objectActions = append(objectActions, "s3:PutObject", "s3:ListMultipartUploadParts", "s3:AbortMultipartUpload")
		keyActions = append(keyActions, "kms:GenerateDataKey")
		allowActions(objectPrefix+prefix+store.MetadataDirectory+"/*", "s3:DeleteObject")
	}
	// A fence rewrites an object with its tags and grants. MinIO rejects a policy that has s3:GetObjectAcl.
	if isWritten && !isCompatible {
		objectActions = append(objectActions, "s3:GetObjectAcl", "s3:GetObjectTagging")
	}
	if isWritten && (!isCompatible || len(settings.Tags) > 0) {
		objectActions = append(objectActions, "s3:PutObjectTagging")
	}
	if isWritten && !isCompatible && settings.ACL != "" {
		objectActions = append(objectActions, "s3:PutObjectAcl")
	}
	allowActions(objectPrefix+prefix+"*", objectActions...)
	if settings.EncryptionKey != "" {
		allowActions(settings.EncryptionKey, keyActions...)
	}
	encoded, _ := json.MarshalIndent(map[string]any{"Version": "2012-10-17", "Statement": statements}, "", "  ")
	return string(encoded)
}
