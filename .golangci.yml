version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      rules:
        # The layers of docs/architecture.md. Each rule denies one layer to all packages below it.
        cli:
          files: ["**/internal/{watch,localcloud,rentedcluster,client,coordinator,provision,gateway,dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/cli$, pkg: github.com/hopcopy/hopcopy/internal/cli/]
        localcloud:
          files: ["**/internal/{client,coordinator,provision,gateway,dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/localcloud, pkg: github.com/hopcopy/hopcopy/internal/rentedcluster]
        client:
          files: ["**/internal/{coordinator,provision,gateway,dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/client]
        coordinator:
          files: ["**/internal/{provision,gateway,dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/coordinator]
        provision:
          files: ["**/internal/{gateway,dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/provision]
        gateway:
          files: ["**/internal/{dataplane,job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/gateway]
        dataplane:
          files: ["**/internal/{job,plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/dataplane]
        job:
          files: ["**/internal/{plan,store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/job]
        plan:
          files: ["**/internal/{store,pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/plan]
        store:
          files: ["**/internal/{pki,wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/store]
        pki:
          files: ["**/internal/{wire,base}/**", "!$test"]
          deny: [pkg: github.com/hopcopy/hopcopy/internal/pki]
        # The state machine does no I/O.
        state-machine:
          files:
            - "**/internal/coordinator/machine/**"
            - "!$test"
          deny:
            - pkg: os
            - pkg: net$
            - pkg: net/http
            - pkg: github.com/hopcopy/hopcopy/internal/coordinator/consensus$
            - pkg: github.com/hopcopy/hopcopy/internal/job/spec
            - pkg: github.com/hopcopy/hopcopy/internal/store/backend
    gocognit:
      min-complexity: 30
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
    - golines
  settings:
    golines:
      max-len: 120
      tab-len: 1
      reformat-tags: false
