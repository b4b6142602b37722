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
        commands:
          files:
            - "**/internal/**"
            - "!$test"
            - &commands "!**/internal/cli/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/cli$
        processes:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - &processes "!**/internal/{cluster,deployment,server,client}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/cluster
            - pkg: github.com/hopcopy/hopcopy/internal/deployment
            - pkg: github.com/hopcopy/hopcopy/internal/server
            - pkg: github.com/hopcopy/hopcopy/internal/client
        control:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - *processes
            - &control "!**/internal/{coordinator,consensus,profiler,metrics,web}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/coordinator
            - pkg: github.com/hopcopy/hopcopy/internal/consensus
            - pkg: github.com/hopcopy/hopcopy/internal/profiler
            - pkg: github.com/hopcopy/hopcopy/internal/metrics
            - pkg: github.com/hopcopy/hopcopy/internal/web
        providers:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - *processes
            - *control
            - &providers "!**/internal/{provision,emulator}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/provision
            - pkg: github.com/hopcopy/hopcopy/internal/emulator
        gateway:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - *processes
            - *control
            - *providers
            - &gateway "!**/internal/{gateway,listing,overlay,transport,budget,chunk}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/gateway
            - pkg: github.com/hopcopy/hopcopy/internal/listing
            - pkg: github.com/hopcopy/hopcopy/internal/overlay
            - pkg: github.com/hopcopy/hopcopy/internal/transport
            - pkg: github.com/hopcopy/hopcopy/internal/budget
            - pkg: github.com/hopcopy/hopcopy/internal/chunk
        planning:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - *processes
            - *control
            - *providers
            - *gateway
            - &planning "!**/internal/{jobspec,forecast,quote,planner,planchart,profile}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/jobspec
            - pkg: github.com/hopcopy/hopcopy/internal/forecast
            - pkg: github.com/hopcopy/hopcopy/internal/quote
            - pkg: github.com/hopcopy/hopcopy/internal/planner
            - pkg: github.com/hopcopy/hopcopy/internal/planchart
            - pkg: github.com/hopcopy/hopcopy/internal/profile$
        stored-data:
          files:
            - "**/internal/**"
            - "!$test"
            - *commands
            - *processes
            - *control
            - *providers
            - *gateway
            - *planning
            - &stored-data "!**/internal/{report,manifest,receipt,selection,keylist,storeid,store}/**"
          deny:
            - pkg: github.com/hopcopy/hopcopy/internal/report
            - pkg: github.com/hopcopy/hopcopy/internal/manifest
            - pkg: github.com/hopcopy/hopcopy/internal/receipt
            - pkg: github.com/hopcopy/hopcopy/internal/selection
            - pkg: github.com/hopcopy/hopcopy/internal/keylist
            - pkg: github.com/hopcopy/hopcopy/internal/store
        # The state machine does no I/O.
        state-machine:
          files:
            - "**/internal/coordinator/{machine,ledger}/**"
            - "!$test"
          deny:
            - pkg: os
            - pkg: net$
            - pkg: net/http
            - pkg: github.com/hopcopy/hopcopy/internal/consensus$
            - pkg: github.com/hopcopy/hopcopy/internal/jobspec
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
