# The mapping that is offered puts PCI addresses out of order

Kind: wrong answer. Status: fixed.

Found in tests of files. For ports such as `pci@0000:4b:00.0`, `pci_0000_4b_00_0` or `4b:00`, the offered `nics` had `4b` before `12`. Pasted in, it gives another wiring where a leaf serves several rails.

Cause: only one spelling of an address was sorted as hexadecimal. Fix: any of two to four fields is, with or without `pci` before it.

The test is in `tests/importing/corpus/side_words.py`. No cost.
