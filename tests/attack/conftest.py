from tests.cli.support import command as command
