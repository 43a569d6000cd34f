# An export to standard output replaces the file behind it

Kind: loss. Status: fixed.

`export ... --out /dev/stdout >> bills.csv` destroys what `bills.csv` held, and exits 0. Whatever the shell or the script writes
there afterwards is lost too, since it still has the old file open. The same befalls a job's log, if that is its standard output.

Found by a test of clients, whose own log was replaced by a bill. Through a pipe the command works.

The cause is `atomic_path` in `service/system/files.py`. It means to write `/dev/stdout` in place, but tells it by not being a regular
file. Redirected to a file it is one, so the link is resolved and that file is replaced. `report --out` uses the same function.

The test is `tests/cli/test_redirected_output.py`.

The fix: `output_path` follows the links to see whether they name a descriptor, and then writes to that descriptor itself. The output
waits in a temporary file until it is whole.
