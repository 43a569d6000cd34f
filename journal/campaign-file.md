# Reading the campaign file

## The problem

A campaign is typed by a person from a vendor's quote, and a misread number buys the wrong
hardware. Every mistake has to come back with its file, line, field and cure, several at once and
within two seconds. The service parses the same text from the network.

## Options

| Option | What happened |
| --- | --- |
| Load the YAML, then `msgspec.convert` | Not built. It stops at the first mistake, and has no hook for `400G`. |
| Load the YAML, then pydantic | The first version. It lists mistakes together and gives the JSON Schema, but the loader has thrown the lines away, stops at the first repeated key, and has already turned the switch name `12.80` into the number 12.8. |
| Compose YAML nodes, keep scalars as text, let pydantic parse each field | Chosen. |

Keeping scalars as text removed a whole class of cases. Quoted numbers need no code, `gpus: true`
is refused rather than read as 1, and names such as `007`, `no` or `2027-01-05` stay as typed.

## What we nearly got wrong

- **Blank means left out**, so that a `limits:` section with every line commented out still loads.
  Dropping every blank key would have been a silent misread: `{price: 12,000}` is valid YAML for
  `price: 12` and a blank key `000`. Only blank *known* fields are dropped, and an unknown key that
  starts with a digit gets a message about commas.
- **A limit on bytes does not bound the time.** A 120 KB file of `1,1,1,...` took the pure-Python
  parser 2.0 s before our count of values saw it. Counting inside the composer refuses it in 0.38 s,
  which let the limit on bytes go up from 128 to 256 KiB. Aliases are counted again as they are
  written out, since nine lines of them can stand for 387 million values.
- **One type error hid every disagreement between numbers**, because those checks need parsed
  values. They now run on each section that parses by itself.

Of 32 re-saved variants of `examples/256.yaml`, none was misread. One, a non-breaking space after a
colon, was refused with a message that did not name the cause; it does now.
