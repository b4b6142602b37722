package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// webhookClient follows no redirect, which would replace the POST with a GET and lose the notification.
var webhookClient = &http.Client{
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// ValidateWebhookURL accepts an empty webhookURL. Its error does not quote the URL, which may hold a secret.
func ValidateWebhookURL(webhookURL string) error {
	parsed, err := url.Parse(webhookURL)
	if webhookURL != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return errors.New("--webhook: expected an http or https URL")
	}
	return nil
}

// PostNotification returns nil if the webhook answers with a 2xx status. Its errors omit webhookURL.
func PostNotification(ctx context.Context, webhookURL string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhookURL, bytes.NewReader(body))
	if err != nil {
		return errors.New("the webhook URL is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := webhookClient.Do(request)
	if err != nil {
		return errors.Unwrap(err) // It is a *url.Error.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
