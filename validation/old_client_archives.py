"""A client of an earlier release archives a campaign of this one.

    python -m validation.old_client_archives PATH_OF_OLD_COMMAND

Exits 1 if the service drops results of which the archive lacks a field.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from fabricsearch.client import Saved
from tests.cli.support import service_in, small


def main(command):
    with tempfile.TemporaryDirectory() as scratch, service_in(Path(scratch), 1) as service:
        campaign, file = service.client.submit(small(30)), Path(scratch, "a.zip")
        campaign.wait()
        saved = list(campaign.results())
        access = {"FABRICSEARCH_SERVERS": service.url, "FABRICSEARCH_TOKEN": service.admin_token}
        archiving = [command, "archive", campaign.id, "--out", file]
        subprocess.run(archiving, env=os.environ | access, check=False)
        if not campaign.status().archived:
            return False
        changed = sum(a != b for a, b in zip(saved, Saved(file).results(), strict=True))
    print(f"{changed} of {len(saved)} results differ in the archive.")
    return bool(changed)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
