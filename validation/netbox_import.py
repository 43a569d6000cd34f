"""Import a NetBox export through NetBox's own bulk import pages, then roll it all back.

It runs inside a NetBox installation, not in this project's environment:

    fabricsearch export examples/256.yaml hpn --format netbox --out out/hpn
    EXPORT=out/hpn netbox shell -c "import runpy; runpy.run_path('validation/netbox_import.py')"
"""

import csv
import io
import os
from pathlib import Path

from dcim.models import Cable, DeviceRole, DeviceType, Manufacturer, Site
from django.db import transaction
from django.test import Client
from django.urls import reverse
from users.models import User


def create_prerequisites(devices):
    site = Site.objects.create(name=devices[0]["site"], slug="export")
    maker = Manufacturer.objects.create(name=devices[0]["manufacturer"], slug="export")
    for number, role in enumerate({device["role"] for device in devices}):
        DeviceRole.objects.create(name=role, slug=f"export-{number}")
    for number, model in enumerate({device["device_type"] for device in devices}):
        DeviceType.objects.create(manufacturer=maker, model=model, slug=f"export-{number}")
    return site


def bulk_import(client, model, text):
    form = {"import_method": "direct", "data": text, "format": "auto", "csv_delimiter": "auto"}
    response = client.post(reverse(f"dcim:{model}_bulk_import"), form)
    assert response.status_code == 302, f"NetBox refused the {model} file"


def stored_cables(site):
    for cable in Cable.objects.filter(terminations___site=site).distinct():
        [a], [b] = cable.a_terminations, cable.b_terminations
        yield a.device.name, a.name, b.device.name, b.name, cable.type, float(cable.length)


def main():
    folder = Path(os.environ["EXPORT"])
    texts = {
        name: (folder / f"{name}s.csv").read_text() for name in ("device", "interface", "cable")
    }
    rows = {name: list(csv.DictReader(io.StringIO(text))) for name, text in texts.items()}
    columns = ("side_a_device", "side_a_name", "side_b_device", "side_b_name", "type")
    exported = [(*map(row.get, columns), float(row["length"])) for row in rows["cable"]]
    with transaction.atomic():
        site = create_prerequisites(rows["device"])
        client = Client()
        client.force_login(User.objects.create(username="export", is_superuser=True))
        for model, text in texts.items():
            bulk_import(client, model, text)
        assert sorted(stored_cables(site)) == sorted(exported)
        transaction.set_rollback(True)
    print("NetBox imported", ", ".join(f"{len(rows[name])} {name}s" for name in rows))


main()
