// Package knownbugs runs the scripts that show the README's known issues on real processes.
package knownbugs
