package web

import (
	"fmt"
	"net/http"
)

const pageHead = `<!doctype html><meta name="viewport" content="width=device-width"><title>hopcopy</title>
<link rel="icon" href="data:,">`

// reloadScript replaces a Refresh header, which only scrolls if the URL has a fragment.
const reloadScript = `<script>setTimeout(() => location.reload(), 1000)</script>`

// WriteErrorPage responds with a page that holds markup, which is not escaped.
func WriteErrorPage(writer http.ResponseWriter, statusCode int, markup string) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(statusCode)
	fmt.Fprint(writer, pageHead, markup)
}

// WriteRetryPage is WriteErrorPage for a temporary error. The page reloads every second.
func WriteRetryPage(writer http.ResponseWriter, statusCode int, markup string) {
	WriteErrorPage(writer, statusCode, reloadScript+markup)
}
