"""The processor time of one copy of a divided proposer, and of the learner, over a real log.

    python -m benchmarks.proposing ARCHIVE.zip [--copies 16]

The copy is told what its breeder would tell it, and makes its share of the proposals. Those end
unsaved, and the log's results stand in for theirs. No search can be quicker than one copy's total.
"""

import argparse
import cProfile
import json
import zipfile
from pathlib import Path

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.search.marks import mark_of
from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Example
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.server.breeder.copy import Copy
from fabricsearch.service.server.breeder.news import (
    Beginning,
    Bulletin,
    News,
    Reply,
    Saved,
    packed,
)
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.simulate.result import Result

BATCH, PROPOSALS_A_RESULT, RESULTS_A_LESSON = 32, 1.25, 4000


def read(path):
    """The campaign as JSON, and the results that spent its budget."""
    with zipfile.ZipFile(path) as archive:
        text = archive.read("results.jsonl") + archive.read("results-bound.jsonl")
        campaign = json.loads(archive.read("campaign.json"))
    results = [each for each in msgspec.json.Decoder(Result).decode_lines(text) if each.spends]
    campaign = Campaign.model_validate(campaign.get("campaign", campaign))
    return campaign.model_dump_json(), sorted(results, key=lambda each: each.position)


def ask(copy, news):
    return msgspec.msgpack.decode(unpacked(copy.answer(packed(news))), type=Reply)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    parser.add_argument("--copies", type=int, default=16)
    parser.add_argument("--profile", help="a file for the copy's profile")
    options, profile = parser.parse_args(), cProfile.Profile()
    (text, results), count = read(options.archive), options.copies
    keep_survivors()
    copy, learner, stride = Copy(), Copy(), round(BATCH * count / PROPOSALS_A_RESULT)
    learner_s = ask(learner, News(Beginning(text, "learner", None))).cpu_s
    reply = ask(copy, News(Beginning(text, "copy", Share(count - 1, count)), budget=len(results)))
    copy_s = start_s = reply.cpu_s
    for start in range(0, len(results), stride):
        some, lesson_due = results[start : start + stride], start % RESULTS_A_LESSON < stride
        examples = filter(None, (Example.saved(r.design, r, TUNED.doubt) for r in some))
        taught = ask(learner, News(examples=list(examples), wants_lesson=lesson_due))
        saved = [Saved.of(each, each.design) for each in some]
        screens = [each for each in saved if each.stage == "screen"]
        news = News(
            bulletins=[packed(Bulletin(screens, [mark_of(each.design) for each in some]))],
            bounds=[each for each in saved[::count] if each.stage == "bound"],
            endings=[(genome, "duplicate", 0, None) for genome, _ in reply.proposals],
            lesson=taught.lesson,
            budget=len(results),
            spent=start + len(some),
            copies=count,
            count=BATCH,
        )
        copy._part._fruitless = 0
        reply = profile.runcall(ask, copy, news) if options.profile else ask(copy, news)
        copy_s, learner_s = copy_s + reply.cpu_s, learner_s + taught.cpu_s
    print(
        f"{1000 * (count * copy_s + learner_s) / len(results):.2f} ms a result;"
        f" the copy {copy_s:.1f} s, with {start_s:.2f} to start; the learner {learner_s:.1f} s"
    )
    if options.profile:
        profile.dump_stats(options.profile)


if __name__ == "__main__":
    main()
