# Bug 263: a pause forfeits the allowances of VMs that still boot

- **Found by:** a model testing the product. **Open, given up.**
- **Symptom:** A pause during the boots counts about $0.000012 for each VM as forfeited, although a pause should forfeit nothing.
- **Cause:** A booting gateway may already have sent handshakes that no report covers, so its stop charges its control and closing allowances.
- **Test:** `TestKnownBug263PauseForfeitsTheAllowancesOfBootingVMs`.

## Given up

A pause that waits for each booting VM and its final report was built, and simulated with three VMs, 11 s into boots of 45 s:

| | Pause takes | Spent | Spent with 60 s of minimum billing | Forfeited |
|---|---|---|---|---|
| As released | 0.4 s | $0.014 | $0.075 | $0.000047 |
| Waiting | 35 s | $0.057 | $0.075 | $0.000002 |
| Waiting, and one VM never reports | 68 s | $0.071 | $0.083 | $0.000017 |

It spent up to 900 times what it saved, and still forfeited the allowances of a VM that does not report. The coordinator cannot tell such a VM from one whose
handshakes were billed and lost, so refunding them would let the bill pass the spend.
