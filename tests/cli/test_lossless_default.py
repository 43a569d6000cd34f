"""Unless a campaign states its lossless classes, its pick needs only one."""

import json

from fabricsearch.client import Saved
from tests.cli.support import command as command
from tests.cli.support import small, write_campaign
from tests.fixtures.make import HERE


def run(command, folder, search, *options, **limits):
    file = write_campaign(folder.with_suffix(".yaml"), small(limits=limits, search=search))
    assert command("run", file, "--out", folder, "--workers", 2, *options).status == 0
    return list(map(json.loads, (folder / "results.jsonl").read_text().splitlines()))


def test_no_wiring_that_needs_two_is_searched_or_reused(command, tmp_path):
    search = {"evaluations": 150}
    stated = run(command, tmp_path / "stated", search, lossless_classes=2)
    assert "zcube" in {each["known_as"] for each in stated}
    write_campaign(tmp_path / "one.yaml", small(limits={"lossless_classes": 1}))
    for name, options in ("fresh", []), ("reused", ["--from", tmp_path / "stated"]):
        results = run(command, tmp_path / name, search, *options)
        assert "zcube" not in {each["known_as"] for each in results}
        assert not any(each["needs_second_class"] for each in results)
        assert (
            command("evaluate", tmp_path / "one.yaml", tmp_path / name / "recommended").status == 0
        )
    assert "zcube" in command("check", tmp_path / "stated.yaml").out
    assert "zcube" not in command("check", tmp_path / "fresh.yaml").out


def test_a_users_own_is_scored_and_is_recommended_only_if_two_are_stated(command, tmp_path):
    search, first = {"evaluations": 1, "start_from_known": False}, tmp_path / "first"
    run(command, first, search)
    own = command("score", first, "zcube", "--stage", "fine", "--json").json
    assert own["needs_second_class"]
    assert "needs 2 lossless classes" in " ".join(command("explain", first, own["key"]).out.split())

    def is_a_finalist(folder):
        return own["key"] in command("shortlist", folder, "--min-resilience", 0, "--json").out

    assert not is_a_finalist(first)
    assert "state limits.lossless_classes: 2" in " ".join(command("shortlist", first).out.split())
    run(command, stated := tmp_path / "stated", search, "--from", first, lossless_classes=2)
    run(command, again := tmp_path / "again", search, "--from", stated)
    assert is_a_finalist(stated) and not is_a_finalist(again)
    assert command("audit", again, "--rescore").status == 0


def test_an_order_warns_by_the_limits_of_the_campaign_that_prices_it(command, tmp_path):
    old, out = HERE / "archives/0.6.0.zip", tmp_path / "order.xlsx"
    keys = {each.known_as: each.key for each in Saved(old).marked()}
    stored = Saved(old).input().model_dump(mode="json", exclude_none=True)
    stored["cluster"]["gpu_price"] = 31_000

    def told(design, classes):
        stored["limits"]["lossless_classes"] = classes
        file = write_campaign(tmp_path / "new.yaml", stored)
        done = command("export", file, design, "--format", "order", "--out", out)
        assert done.status == 0, done.err
        return " ".join(done.err.split())

    warning, needy = "would need a second lossless class", f"{old}/{keys['dragonfly']}"
    assert told(needy, None).count(warning) == 1
    assert warning not in told(needy, 2) + told(f"{old}/{keys['fat-tree']}", None)
    assert "The bill is today's" in told(needy, 2) and "--from" not in told(needy, 2)
    file = write_campaign(tmp_path / "small.yaml", small())
    done = command("export", file, "zcube", "--format", "order", "--out", out)
    assert warning in " ".join(done.err.split())
